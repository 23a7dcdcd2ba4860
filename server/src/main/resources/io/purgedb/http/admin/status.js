// @ts-check
// Polls the node's API and renders each section. docs/reference/administration.md describes the responses.
import {renderBackups, renderHolds, renderStandbys} from './compliance.js';
import {
  createBadge, createCountBadges, createElement, createTable, formatBytes, formatCount, formatNodes, formatSeconds, setContent,
} from './elements.js';
import {resetLatencies, updateLatencies} from './latency.js';
import {initializeOrderForm, setDatabaseNames} from './orders.js';
import {initializeReceipts, renderReceipts} from './receipts.js';
import {describeError, fetchJson, fetchResponse, handleEndedSession, ResponseError, restoreSession, TIMEOUT_MESSAGE} from './session.js';

/**
 * @typedef {{elapsed_seconds: number | null, pending_count: number, rate: number,
 *   estimated_seconds: number | null, last_duration_seconds: number | null}} Convergence
 * @typedef {{voter_state: string, copies: Record<string, number>, indexes: Record<string, number>,
 *   convergence: Convergence, document_count: number, registry_count: number,
 *   purge_log_bytes: number, log_bytes: number, index_bytes: number, free_bytes: number,
 *   accepts_writes: boolean}} Totals
 * @typedef {{id: number, host: string, zone: string, totals: Totals | null,
 *   load?: {weight: number, slow_resource: string | null} | null}} Member
 * @typedef {{name: string, placement: number[][], copies: Record<string, number>,
 *   shards_without_quorum: number[]}} Database
 * @typedef {{database: string, shard: number, node: number, state: string,
 *   reason: string | null}} Copy
 * @typedef {{is_converged: boolean, has_metadata_majority: boolean, unreachable_nodes: number[],
 *   nodes: Member[], databases: Database[], copies: Copy[]}} Status
 * @typedef {{consumer: string, database: string | null, node: number, lagging_count: number, expired_count: number,
 *   lag: number, pinned_bytes: number, max_stalled_seconds: number}} Consumer
 */

const POLL_PERIOD_MILLIS = 2000;
const RECEIPT_POLL_PERIOD_MILLIS = 5000;
/** Two periods exceed the time for which the server waits for a silent node. */
const STALE_AFTER_PERIOD_COUNT = 2;
const MAX_CONSUMER_COUNT = 8;

/** Null until the first status has arrived. @type {import('./receipts.js').ReceiptSource[] | null} */
let receiptSources = null;
let receiptUpdateCount = 0;

/** @type {(status: Status) => HTMLElement} */
function renderSummary(status) {
  const shardCount = status.databases.flatMap((each) => each.shards_without_quorum).length;
  const problems = [
    shardCount > 0 && `${shardCount} shards have no quorum`,
    !status.has_metadata_majority && 'No metadata majority',
    status.unreachable_nodes.length > 0 && `${formatNodes(status.unreachable_nodes)} cannot be reached`,
    status.nodes.some((node) => node.totals?.accepts_writes === false) && 'A disk is full',
  ].filter(Boolean);
  if (problems.length > 0) {
    return createBadge('unreachable', problems.join('. '));
  }
  const slowNodes = status.nodes.flatMap(({id, load}) =>
    load?.slow_resource ? [`Node ${id} has a ${describeSlowResource(load.slow_resource)}`] : []);
  return createBadge(status.is_converged && slowNodes.length === 0 ? 'serving' : 'catching_up',
    [status.is_converged ? 'All copies are serving' : 'Converging', ...slowNodes].join('. '));
}

/** @type {(resource: string) => string} */
function describeSlowResource(resource) {
  return `slow ${resource.replace('cpu', 'CPU')}`;
}

/** Renders one column per shard, with its copies in node order. @type {(database: Database, copies: Copy[]) => HTMLElement} */
function renderDatabase(database, copies) {
  const copiesByKey = new Map(copies.map((copy) => [`${copy.shard}/${copy.node}`, copy]));
  const shards = database.placement.map((nodeIds, shard) => createElement('div',
    database.shards_without_quorum.includes(shard) ? 'shard no-quorum' : 'shard',
    ...[...nodeIds].sort((first, second) => first - second).map((nodeId) => {
      const copy = copiesByKey.get(`${shard}/${nodeId}`);
      const cell = createElement('span', 'copy');
      cell.dataset.state = copy?.state ?? 'unreachable';
      cell.title = `Shard ${shard} on node ${nodeId}: ${copy?.reason ?? cell.dataset.state}`;
      return cell;
    })));
  const reasons = new Set(copies.filter((copy) => copy.reason)
    .map((copy) => `Node ${copy.node}, ${copy.state.replace('_', ' ')}: ${copy.reason}.`));
  return createElement('div', 'database',
    createElement('div', 'legend', createElement('h3', '', database.name),
      createElement('span', 'note', shards.length === 1 ? '1 shard' : `${shards.length} shards`),
      ...createCountBadges(database.copies)),
    createElement('div', 'map', ...shards),
    ...[...reasons].map((reason) => createElement('p', 'note', reason)));
}

/** @type {(nodes: Member[]) => HTMLElement} */
function renderNodes(nodes) {
  return createTable(
    ['Node', 'Host', 'Zone', 'State', '#Weight', 'Metadata', 'Copies', 'Indexes', '#Documents', '#Registry',
      '#Purge log', '#Files', '#Disk free'],
    nodes.map(({id, host, zone, totals, load}) => [String(id), host, zone || '–', ...totals === null
      ? [createBadge('unreachable')]
      : [
        totals.accepts_writes && load?.slow_resource
          ? createBadge('catching_up', describeSlowResource(load.slow_resource))
          : createBadge(totals.accepts_writes ? 'up' : 'disk_full'),
        load ? String(load.weight) : '–',
        totals.voter_state.replace('_', '-'),
        createElement('span', '', ...createCountBadges(totals.copies)),
        createElement('span', '', ...createCountBadges(totals.indexes)),
        formatCount(totals.document_count),
        formatCount(totals.registry_count),
        formatBytes(totals.purge_log_bytes),
        formatBytes(totals.log_bytes + totals.index_bytes),
        formatBytes(totals.free_bytes),
      ]]),
    'No nodes.');
}

/** @type {(convergence: Convergence) => HTMLElement | string} */
function renderProgress({elapsed_seconds: elapsedSeconds, estimated_seconds: remainingSeconds}) {
  if (elapsedSeconds === null) {
    return 'complete';
  }
  const progress = document.createElement('progress');
  if (remainingSeconds !== null) {
    progress.value = elapsedSeconds / (elapsedSeconds + remainingSeconds);
  }
  return progress;
}

/** @type {(nodes: Member[]) => HTMLElement} */
function renderCatchUp(nodes) {
  const rows = nodes.flatMap(({id, totals}) => {
    const convergence = totals?.convergence;
    const seconds = convergence?.elapsed_seconds ?? convergence?.last_duration_seconds ?? null;
    return convergence === undefined || seconds === null ? [] : [[
      String(id), renderProgress(convergence), formatCount(convergence.pending_count),
      formatCount(convergence.rate), formatSeconds(seconds), formatSeconds(convergence.estimated_seconds),
    ]];
  });
  return createTable(['Node', 'Progress', '#Pending', '#Per second', '#Duration', '#Remaining'], rows,
    'No node has had to catch up since it started.');
}

/** @type {() => Promise<void>} */
async function updateStatus() {
  /** @type {Status} */
  const status = await fetchJson('/_cluster/status');
  receiptSources = status.databases
    .map(({name}) => ({name: name.replace(/^_deleted\//, ''), isDeleted: name.startsWith('_deleted/')}))
    .filter(({name}) => !/^_[^/]*\//.test(name));
  setDatabaseNames(receiptSources.filter(({isDeleted}) => !isDeleted).map(({name}) => name));
  setContent('summary', renderSummary(status));
  setContent('updated', `Updated ${new Date().toLocaleTimeString()}`);
  setContent('shards', ...status.databases.length === 0
    ? [createElement('p', 'note', 'No databases.')]
    : status.databases.map((database) =>
      renderDatabase(database, status.copies.filter((copy) => copy.database === database.name))));
  setContent('nodes', renderNodes(status.nodes));
  setContent('catch-up', renderCatchUp(status.nodes));
}

/** @type {() => Promise<void>} */
async function updateCheckpoints() {
  /** @type {{summary: Consumer[], unreachable_nodes: number[]}} */
  const {summary, unreachable_nodes: unreachableIds} = await fetchJson('/_cluster/checkpoints?summary_only=true');
  const consumers = summary.filter((each) => each.lag > 0 || each.expired_count > 0)
    .sort((first, second) => second.expired_count - first.expired_count || second.lag - first.lag);
  const omittedCount = consumers.length - MAX_CONSUMER_COUNT;
  setContent('checkpoints',
    createTable(['Consumer', 'Database', 'Node', '#Records', '#Pinned', '#Stalled', '#Expired'],
      consumers.slice(0, MAX_CONSUMER_COUNT).map((each) => [
        createElement('span', 'text', each.consumer), createElement('span', 'text', each.database ?? 'all'),
        String(each.node), formatCount(each.lag),
        formatBytes(each.pinned_bytes), formatSeconds(each.max_stalled_seconds),
        formatCount(each.expired_count)]),
      unreachableIds.length > 0 ? '' : 'Every consumer is current.'),
    createElement('p', 'error', unreachableIds.length > 0 ? `${formatNodes(unreachableIds)} reported no checkpoints.` : ''),
    createElement('p', 'note', omittedCount > 0 ? `${omittedCount} more with less lag.` : ''));
}

/** @type {() => Promise<void>} */
async function updateLatency() {
  const metricsText = await fetchResponse('/_node/_local/_prometheus').then(
    (response) => response.text(),
    (error) => {
      resetLatencies();
      throw error;
    });
  setContent('latency', createTable(['Operation', '#Per second', '#p50', '#p99'],
    updateLatencies(metricsText).map(({operation, rate, p50, p99}) =>
      [operation, rate < 10 ? rate.toFixed(1) : formatCount(rate), p50, p99]),
    'No requests since this page was opened.'));
}

/** @type {() => Promise<void>} */
async function updateReceipts() {
  const updateNumber = ++receiptUpdateCount;
  if (receiptSources === null) {
    return;
  }
  const {elements, hasOlder} = await renderReceipts(receiptSources);
  if (updateNumber < receiptUpdateCount) {
    return;
  }
  setContent('receipts', ...elements);
  document.getElementById('older-receipts')?.toggleAttribute('hidden', !hasOlder);
}

/** @type {() => Promise<void>} */
async function updateCompliance() {
  const {databases} = await fetchJson('/_cluster/compliance');
  setContent('holds', renderHolds(databases));
  setContent('backups', renderBackups(databases));
}

/**
 * Runs `update` now, and again after each period while the page is visible. While it is late or
 * has failed, the elements `elementIds` are marked as stale, and their `data-staleness` elements give the reason.
 *
 * @type {(update: () => Promise<void>, elementIds: string[], periodMillis?: number, lateReason?: string) => Promise<void>}
 */
async function startPolling(update, elementIds, periodMillis = POLL_PERIOD_MILLIS, lateReason = TIMEOUT_MESSAGE) {
  /** @type {(reason: string | null) => void} */
  const setStaleness = (reason) => {
    for (const id of elementIds) {
      document.getElementById(id)?.classList.toggle('stale', reason !== null);
      const reasonElement = document.querySelector(`[data-staleness="${id}"]`);
      if (reasonElement) {
        setContent(reasonElement.id, reason === null ? '' : `No current data. ${reason}`);
      }
    }
  };
  const staleTimer = setTimeout(() => setStaleness(lateReason), STALE_AFTER_PERIOD_COUNT * periodMillis);
  let nextLateReason = TIMEOUT_MESSAGE;
  try {
    if (document.hidden) {
      setStaleness('The page was hidden.');
    } else {
      await update();
      setStaleness(null);
    }
  } catch (error) {
    nextLateReason = describeError(error);
    setStaleness(nextLateReason);
    if (error instanceof ResponseError && error.isSessionEnded) {
      handleEndedSession();
    }
  }
  clearTimeout(staleTimer);
  setTimeout(() => startPolling(update, elementIds, periodMillis, nextLateReason), periodMillis);
}

if (await restoreSession()) {
  const refreshReceipts = () => updateReceipts().catch(() => document.getElementById('receipts')?.classList.add('stale'));
  initializeReceipts(refreshReceipts);
  initializeOrderForm(refreshReceipts);
  startPolling(updateCompliance, ['holds', 'backups'], RECEIPT_POLL_PERIOD_MILLIS);
  startPolling(updateCheckpoints, ['checkpoints']);
  startPolling(updateLatency, ['latency']);
  startPolling(async () => setContent('standbys', renderStandbys((await fetchJson('/_standbys')).standbys)), ['standbys']);
  await startPolling(updateStatus, ['summary', 'shards', 'nodes', 'catch-up']);
  startPolling(updateReceipts, ['receipts'], RECEIPT_POLL_PERIOD_MILLIS);
}
