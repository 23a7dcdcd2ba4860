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
 *   unconfirmed_consumers?: string[], unconfirmed_device_count?: number | null,
 *   unerased_disks: {node: number, cause: string}[] | null}} Receipt
 */

/** In the order of display. Each group has its own limit, so erased orders never displace the others. */
const STATE_GROUPS = [['running', 'saved'], ['failed'], ['held'], ['erased']];
const PAGE_ROW_COUNT = 20;
const PEER_NODE_ID = -1;
/** Follows the reason of a refused release that `confirm=true` overrides. */
const CONFIRMATION_HINT = 'To release the order anyway';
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

/** A count reads the devices of the order's shards, so it is repeated less often than the list. */
const DEVICE_COUNT_PERIOD_MILLIS = 60_000;

/** By the path of an order. @type {Map<string, {count: number | null | undefined, expiryMillis: number}>} */
const deviceCounts = new Map();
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
  if (!confirm(question)) {
    return;
  }
  try {
    await fetchJson(`${path}/release`, '{}');
  } catch (error) {
    if (!(error instanceof ResponseError && error.message.includes(CONFIRMATION_HINT))) {
      throw error;
    }
    if (confirm(`${error.message.split(CONFIRMATION_HINT)[0]}Release the order anyway?`)) {
      await fetchJson(`${path}/release?confirm=true`, '{}');
    }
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
  await runConcurrently(databases, async (database) => {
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
  });
  const shownReceipts = groups.flatMap((receipts) => receipts
    .sort((first, second) => second.id.localeCompare(first.id))
    .slice(0, maxRowCount));
  await runConcurrently(shownReceipts.filter(({state}) => state === 'erased' || state === 'held'), addDeviceCount);
  const rows = shownReceipts.map(renderRow);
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

/** @type {<T>(items: T[], action: (item: T) => Promise<void>) => Promise<unknown>} */
function runConcurrently(items, action) {
  const queue = items.values();
  return Promise.all(Array.from({length: MAX_CONCURRENT_REQUEST_COUNT}, async () => {
    for (const item of queue) {
      await action(item);
    }
  }));
}

/** Only the single receipt has the count, and only in a partitioned database. @type {(receipt: Receipt) => Promise<void>} */
async function addDeviceCount(receipt) {
  const path = formatOrderPath(receipt);
  let entry = deviceCounts.get(path);
  if (entry === undefined || entry.expiryMillis < performance.now()) {
    const count = await fetchJson(path).then((single) => single.unconfirmed_device_count, () => null);
    const lifetimeMillis = count === undefined ? Infinity : count === null ? 0 : DEVICE_COUNT_PERIOD_MILLIS;
    entry = {count, expiryMillis: performance.now() + lifetimeMillis};
    deviceCounts.set(path, entry);
  }
  receipt.unconfirmed_device_count = entry.count;
}

/** @type {(receipt: Receipt) => string} */
function formatOrderPath({database, id}) {
  return `/${encodeURIComponent(database)}/_erasures/${id}`;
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
    ...(receipt.unconfirmed_consumers ?? []).map((name) => `The consumer ${name} may not have received the purges.`),
    receipt.unconfirmed_device_count ? `Devices that may still hold the documents: ${formatCount(receipt.unconfirmed_device_count)}.` : '',
    receipt.unconfirmed_device_count === null ? 'The confirmations of devices could not be read.' : '',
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
  const button = createElement('button', className, label);
  Object.assign(button.dataset, {path: formatOrderPath(receipt), reference: receipt.reference},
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
