// @ts-check
// Renders the erasure receipts of all databases. docs/reference/erasure.md describes their members.
import {createBadge, createElement, createTable, formatCount, formatNodes} from './elements.js';
import {describeError, fetchResponse, ResponseError} from './session.js';

/**
 * @typedef {{node: number, task: string, consumer: string | null}} Obligation
 * @typedef {{id: string, database: string, reference: string, state: string, created_at: string,
 *   saved_at: string | null, erased_at: string | null, target_count: number, matched_count: number,
 *   unknown_count: number | null, owed: Obligation[], error: string | null,
 *   standing_scope: string | null, released_at: string | null, released_by: string | null,
 *   unerased_disks: {node: number, cause: string}[] | null}} Receipt
 */

const UNFINISHED_STATES = ['running', 'saved'];
/** In the order of display. Each group has its own limit, so erased orders never displace the others. */
const STATE_GROUPS = [UNFINISHED_STATES, ['failed'], ['erased']];
const PAGE_ROW_COUNT = 20;
/** @type {Record<string, string>} */
const TASK_DESCRIPTIONS = {
  respond: 'respond',
  apply_purges: 'apply the purges',
  witness_purges: 'witness the purges',
  finish_move: 'finish a move',
  erase_former_copy: 'erase a former copy',
  erase_bodies: 'overwrite the documents',
  erase_index: 'rewrite',
  await_consumer: 'wait for',
  erase_purge_records: 'overwrite the purge records',
  finish_restore: 'finish a restore',
};

let maxRowCount = PAGE_ROW_COUNT;

/** @type {() => void} */
export function includeOlderReceipts() {
  maxRowCount += PAGE_ROW_COUNT;
}

/** @type {(databaseNames: string[]) => Promise<{elements: HTMLElement[], hasOlder: boolean}>} */
export async function renderReceipts(databaseNames) {
  /** @type {Receipt[][]} */
  const groups = STATE_GROUPS.map(() => []);
  const errors = [];
  for (const database of databaseNames) {
    try {
      for (const [index, states] of STATE_GROUPS.entries()) {
        groups[index].push(...await fetchReceipts(database, states));
      }
    } catch (error) {
      if (!(error instanceof ResponseError)) {
        throw error;
      }
      errors.push(createElement('p', 'error', `${database}: ${describeError(error)}`));
    }
  }
  const rows = groups.flatMap((receipts) => receipts
    .sort((first, second) => Date.parse(second.created_at) - Date.parse(first.created_at))
    .slice(0, maxRowCount)).map(renderRow);
  return {
    elements: [...errors, createTable(['State', 'Database', 'Reference', 'Matches', 'Ordered', 'Finished', 'Details'],
      rows, errors.length > 0 ? '' : 'No erasure orders.')],
    hasOlder: groups.some((receipts) => receipts.length > maxRowCount),
  };
}

/** Returns more than `maxRowCount` receipts, or all. @type {(database: string, states: string[]) => Promise<Receipt[]>} */
async function fetchReceipts(database, states) {
  const query = new URLSearchParams({state: states.join(), limit: String(PAGE_ROW_COUNT + 1)});
  const receipts = [];
  while (receipts.length <= maxRowCount) {
    /** @type {{erasures: Receipt[]}} */
    const {erasures} = await (await fetchResponse(`/${encodeURIComponent(database)}/_erasures?${query}`)).json();
    receipts.push(...erasures.map((receipt) => ({...receipt, database})));
    if (erasures.length <= PAGE_ROW_COUNT) {
      break;
    }
    query.set('before', erasures[PAGE_ROW_COUNT].id);
  }
  return receipts;
}

/** @type {(receipt: Receipt) => (HTMLElement | string)[]} */
function renderRow(receipt) {
  const problems = [
    receipt.error ?? '',
    receipt.saved_at !== null && receipt.error === null && receipt.target_count === 0 ? 'The selector matched no document.' : '',
    receipt.unknown_count ? `${formatCount(receipt.unknown_count)} of the ids never existed.` : '',
    ...(receipt.unerased_disks ?? []).map(({node, cause}) =>
      `A disk of node ${node} may keep the data: ${cause.replaceAll('_', ' ')}.`),
  ].filter(Boolean);
  return [
    createBadge(receipt.state),
    createElement('span', 'text', receipt.database),
    createElement('span', 'text', receipt.reference),
    `${formatCount(receipt.matched_count)} of ${formatCount(receipt.target_count)}`,
    ...[receipt.created_at, receipt.erased_at].map((time) => time === null ? '–' : new Date(time).toLocaleString()),
    createElement('div', 'text', ...problems.map((problem) => createElement('p', 'error', problem)),
      ...[...describeStanding(receipt), ...describeObligations(receipt.owed)]
        .map((sentence) => createElement('p', '', sentence))),
  ];
}

/** @type {(receipt: Receipt) => string[]} */
function describeStanding({standing_scope: scope, released_at: releasedAt, released_by: releasedBy}) {
  if (scope) {
    return [`Standing: it refuses writes of its ${scope.replaceAll('_', ' ')}.`];
  }
  return releasedAt ? [`Released by ${releasedBy} at ${new Date(releasedAt).toLocaleString()}.`] : [];
}

/** The other tasks wait for a node that does not respond, so such a node is named alone. @type {(owed: Obligation[]) => string[]} */
function describeObligations(owed) {
  const responses = owed.filter(({task}) => task === 'respond');
  const groups = Map.groupBy(responses.length > 0 ? responses : owed,
    ({task, consumer}) => `${TASK_DESCRIPTIONS[task] ?? task.replaceAll('_', ' ')} ${consumer ?? ''}`.trim());
  return [...groups].map(([action, obligations]) => `${formatNodes(obligations.map(({node}) => node))} must ${action}.`);
}
