// @ts-check
// Renders the erasure receipts of all databases. docs/reference/erasure.md describes their members.
import {createBadge, createElement, createTable, formatCount, formatNodes, formatTime, setContent} from './elements.js';
import {describeError, fetchJson, fetchResponse, ResponseError} from './session.js';

/**
 * @typedef {{node: number, task: string, consumer: string | null}} Obligation
 * @typedef {{name: string, isDeleted: boolean}} ReceiptSource
 * @typedef {{id: string, database: string, reference: string, state: string, created_at: string,
 *   saved_at: string | null, erased_at: string | null, target_count: number, matched_count: number,
 *   unknown_count: number | null, owed: Obligation[], error: string | null,
 *   standing_scope: string | null, released_at: string | null, released_by: string | null,
 *   retained_count: number, legal_holds: string[], is_deleted: boolean,
 *   unerased_disks: {node: number, cause: string}[] | null}} Receipt
 */

/** In the order of display. Each group has its own limit, so erased orders never displace the others. */
const STATE_GROUPS = [['running', 'saved'], ['failed'], ['held'], ['erased']];
const PAGE_ROW_COUNT = 20;
const PEER_NODE_ID = -1;
/** A browser opens six connections, and the other sections need some. */
const MAX_CONCURRENT_REQUEST_COUNT = 4;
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
  erase_standby: 'erase its copy',
  await_order: 'finish the order',
};

let maxRowCount = PAGE_ROW_COUNT;
let searchText = '';

/** @type {(refresh: () => void) => void} */
export function initializeReceipts(refresh) {
  const form = /** @type {HTMLFormElement} */ (document.getElementById('order-search'));
  const applySearch = () => {
    searchText = String(new FormData(form).get('search')).trim();
    maxRowCount = PAGE_ROW_COUNT;
    setContent('receipts', createElement('p', 'note', 'Loading…'));
    refresh();
  };
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    applySearch();
  });
  form.addEventListener('input', () => {
    if (searchText && !new FormData(form).get('search')) {
      applySearch();
    }
  });
  document.getElementById('older-receipts')?.addEventListener('click', () => {
    maxRowCount += PAGE_ROW_COUNT;
    refresh();
  });
  document.getElementById('receipts')?.addEventListener('click', ({target}) => {
    if (target instanceof HTMLButtonElement) {
      const {path = '', reference = '', question = ''} = target.dataset;
      setContent('receipt-error');
      (target.className === 'release' ? releaseOrder(path, question).then(refresh) : downloadReceipt(path))
        .catch((error) => setContent('receipt-error', `${reference}: ${describeError(error)}`));
    }
  });
}

/** @type {(path: string, question: string) => Promise<void>} */
async function releaseOrder(path, question) {
  if (confirm(question)) {
    await fetchJson(`${path}/release`, '{}');
  }
}

/** @type {(receipt: Receipt) => string} */
function formatReleaseQuestion({id, database, reference, retained_count: retainedCount, legal_holds: holdNames}) {
  return `Release the order ${id} ("${reference}") in ${database}? `
    + 'Devices and applications can then write the documents that it purged again.'
    + (retainedCount ? ` The erasure of ${formatCount(retainedCount)} of its targets is still pending: the legal hold `
      + `${holdNames.join(', ')} still refuses their writes, and they are purged once it is released.` : '');
}

/** A plain link would lack the credentials that replace an unconfirmed session. @type {(path: string) => Promise<void>} */
async function downloadReceipt(path) {
  const link = document.createElement('a');
  link.href = URL.createObjectURL(await (await fetchResponse(path)).blob());
  link.download = `receipt-${path.split('/').at(-1)}.json`;
  link.click();
  URL.revokeObjectURL(link.href);
}

/** @type {(databases: ReceiptSource[]) => Promise<{elements: HTMLElement[], hasOlder: boolean}>} */
export async function renderReceipts(databases) {
  /** @type {Receipt[][]} */
  const groups = STATE_GROUPS.map(() => []);
  /** @type {string[]} */
  const errors = [];
  const queue = databases.values();
  await Promise.all(Array.from({length: MAX_CONCURRENT_REQUEST_COUNT}, async () => {
    for (const database of queue) {
      try {
        for (const [index, states] of STATE_GROUPS.entries()) {
          groups[index].push(...await fetchReceipts(database, states));
        }
      } catch (error) {
        if (!(error instanceof ResponseError)) {
          throw error;
        }
        errors.push(`${database.name}: ${describeError(error)}`);
      }
    }
  }));
  const rows = groups.flatMap((receipts) => receipts
    .sort((first, second) => second.id.localeCompare(first.id))
    .slice(0, maxRowCount)).map(renderRow);
  const emptyText = searchText ? 'No order has exactly this reference.' : 'No erasure orders.';
  return {
    elements: [
      createElement('div', '', ...errors.sort().map((message) => createElement('p', 'error', message))),
      createTable(['State', 'Database', 'Reference', 'Matches', 'Ordered', 'Finished', 'Details', 'Order'],
        rows, errors.length > 0 ? '' : emptyText),
    ],
    hasOlder: groups.some((receipts) => receipts.length > maxRowCount),
  };
}

/** Returns more than `maxRowCount` receipts, or all. @type {(database: ReceiptSource, states: string[]) => Promise<Receipt[]>} */
async function fetchReceipts(database, states) {
  const query = new URLSearchParams({state: states.join(), limit: String(PAGE_ROW_COUNT + 1)});
  if (searchText) {
    query.set('reference', searchText);
  }
  const receipts = [];
  while (receipts.length <= maxRowCount) {
    /** @type {{erasures: Receipt[]}} */
    const {erasures} = await fetchJson(`/${encodeURIComponent(database.name)}/_erasures?${query}`);
    receipts.push(...erasures.map((receipt) => ({...receipt, database: database.name, is_deleted: database.isDeleted})));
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
      `A disk of ${node === PEER_NODE_ID ? 'the peer cluster' : `node ${node}`} may keep the data: ${cause.replaceAll('_', ' ')}.`),
  ].filter(Boolean);
  return [
    createBadge(receipt.state),
    createElement('span', 'text', receipt.database + (receipt.is_deleted ? ' (deleted)' : '')),
    createElement('span', 'text', receipt.reference),
    `${formatCount(receipt.matched_count)} of ${formatCount(receipt.target_count)}`,
    ...[receipt.created_at, receipt.erased_at].map((time) => createElement('span', 'time', formatTime(time))),
    createElement('div', 'text', ...problems.map((problem) => createElement('p', 'error', problem)),
      ...[...describeRetention(receipt), ...describeStanding(receipt), ...describeObligations(receipt.owed)]
        .map((sentence) => createElement('p', '', sentence))),
    createElement('div', 'order', createElement('code', '', receipt.id), createButton(receipt, 'download', 'Receipt'),
      receipt.standing_scope && receipt.saved_at && !receipt.is_deleted ? createButton(receipt, 'release', 'Release') : ''),
  ];
}

/** @type {(receipt: Receipt, className: string, label: string) => HTMLElement} */
function createButton(receipt, className, label) {
  const {database, id, reference} = receipt;
  const button = createElement('button', className, label);
  Object.assign(button.dataset, {path: `/${encodeURIComponent(database)}/_erasures/${id}`, reference},
    className === 'release' && {question: formatReleaseQuestion(receipt)});
  return button;
}

/** @type {(receipt: Receipt) => string[]} */
function describeRetention({retained_count: retainedCount, legal_holds: holdNames}) {
  return retainedCount ? [`${formatCount(retainedCount)} retained under legal hold: ${holdNames.join(', ')}.`] : [];
}

/** @type {(receipt: Receipt) => string[]} */
function describeStanding({standing_scope: scope, released_at: releasedAt, released_by: releasedBy}) {
  if (scope) {
    return [`Standing: it refuses ${scope === 'partial' ? 'some writes' : `writes of its ${scope.replaceAll('_', ' ')}`}.`];
  }
  return releasedAt ? [`Released by ${releasedBy} at ${formatTime(releasedAt)}.`] : [];
}

/** The other tasks wait for a node that does not respond, so such a node is named alone. @type {(owed: Obligation[]) => string[]} */
function describeObligations(owed) {
  const responses = owed.filter(({task}) => task === 'respond');
  const groups = Map.groupBy(responses.length > 0 ? responses : owed,
    ({task, consumer}) => `${TASK_DESCRIPTIONS[task] ?? task.replaceAll('_', ' ')} ${consumer ?? ''}`.trim());
  return [...groups].map(([action, obligations]) =>
    `${obligations[0].node === PEER_NODE_ID ? 'The peer cluster' : formatNodes(obligations.map(({node}) => node))} must ${action}.`);
}
