'use strict';

// Removes purged documents from an RxDB collection; see docs/reference/devices.md.

const { batchArray, promiseWait } = require('rxdb');
const { reportDenial, retryChangedDocuments, scheduleChecks } = require('./purge-checks');
const { MAX_BATCH_SIZE, postJson } = require('./purge-diff');
const { WITHHELD_REASON, decideActions, recordDenial } = require('./rxdb-decisions');
const { fetchWinners, parseDownload, recordDownloads, resendLostDocuments, trackDownloads } = require('./rxdb-downloads');
const { RxDbStore, getBody, isSynced, setBase } = require('./rxdb-store');
const { RxDbUploader } = require('./rxdb-uploads');

/**
 * @typedef {import('./purge-checks').Options} Options
 * @typedef {import('./purge-checks').Follower} Follower
 * @typedef {import('./rxdb-decisions').Decision} Decision
 */

const PULL_TIMEOUT_MS = 10000;

/**
 * Removes what the server has purged, now and periodically. Call it in the task that calls `replicateCouchDB`.
 * It also keeps RxDB from writing a purged document back, and from repeating a refused write.
 *
 * @param {any} replication
 * @param {Partial<Options>} [overrides]
 * @returns {Follower}
 */
function followRxDbPurges(replication, overrides) {
  const onError = (error) => replication.collection.closed || (overrides?.onError ?? console.warn)(error);
  const options = { url: replication.url, fetch: replication.fetch, ...overrides, onError };
  const store = new RxDbStore(replication);
  const start = observeStart(replication, (internalState) => replication.push && uploader.attachTo(internalState));
  const { checkPurges, cancel, requestCheck, finishChecks } = scheduleChecks(options, async () => {
    const isPulled = await waitForPull(replication, start);
    return await purgeDocuments(store, options) && isPulled;
  });
  const uploader = new RxDbUploader(store, options, requestCheck);
  if (replication.push) replication.push.handler = (rows) => uploader.pushRows(rows);
  trackDownloads(store, options);
  replication.canceled$.subscribe((isCanceled) => isCanceled && (replication.live ? cancel() : finishChecks()));
  return { checkPurges, cancel };
}

/** Calls `onStart` with RxDB's internal state before its first push, and returns that state. @param {any} replication @param {(state: any) => void} onStart */
async function observeStart(replication, onStart) {
  const internalState = await (replication.internalReplicationState ?? new Promise((resolve) => {
    Object.defineProperty(replication, 'internalReplicationState', {
      configurable: true,
      get: () => undefined,
      set(value) {
        Object.defineProperty(replication, 'internalReplicationState', { value, writable: true });
        resolve(value);
      },
    });
  }));
  onStart(internalState);
  return internalState;
}

/** Returns whether the running pull has ended. It may have read a revision before its purge. @param {any} replication @param {Promise<any>} start */
async function waitForPull(replication, start) {
  await promiseWait(0);
  if (!replication.wasStarted || replication.isStoppedOrPaused()) return true;
  const subscriptions = [];
  const waitUntilTrue = (observable) => new Promise((resolve) => subscriptions.push(observable.subscribe((value) => value && resolve(true))));
  let timer;
  const isPulled = await Promise.race([
    start.then((state) => waitUntilTrue(state.firstSyncDone.down).then(() => state.streamQueue.down)).then(() => true),
    waitUntilTrue(replication.canceled$),
    new Promise((resolve) => { timer = setTimeout(resolve, PULL_TIMEOUT_MS, false); }),
  ]);
  clearTimeout(timer);
  subscriptions.forEach((subscription) => subscription.unsubscribe());
  return isPulled;
}

/** Returns whether no document is undecided. @param {RxDbStore} store @param {Options} options */
async function purgeDocuments(store, options) {
  const undecidedIds = new Set();
  try {
    for (const batch of batchArray(await store.listIds(), MAX_BATCH_SIZE)) await retryChangedDocuments(batch, (ids) => purgeBatch(store, options, ids, undecidedIds));
  } finally {
    await store.removeErasedRows();
  }
  if (store.replication.push) await resendAfterRestore(store, options);
  return undecidedIds.size === 0;
}

/** No pull reveals the documents that a restored database lacks altogether. @param {RxDbStore} store @param {Options} options */
async function resendAfterRestore(store, options) {
  const { instance_start_time: instance } = await postJson(options, '_ensure_full_commit', {});
  await store.runOncePerInstance(instance, async () => {
    for (const ids of batchArray(await store.listIds(), MAX_BATCH_SIZE)) await resendLostDocuments(store, options, await store.loadEntries(ids));
  });
}

/** Adds to `undecidedIds`, and returns the ids that changed meanwhile. @param {RxDbStore} store @param {Options} options @param {string[]} ids @param {Set<string>} undecidedIds */
async function purgeBatch(store, options, ids, undecidedIds) {
  const hasUnknownRevision = (entry) => entry.record.uploads || (!entry.record.base && (isSynced(entry) || entry.record.origin));
  const unknown = (await store.loadEntries(ids)).filter(hasUnknownRevision);
  await downloadWinners(store, options, unknown.map(({ id, record }) => record.serverId ?? id));
  const decisions = await decideActions(store, options, await store.updateRecords(ids));

  const withheld = new Map(decisions.filter(({ action }) => action === 'withhold').map((decision) => [decision.entry.id, decision]));
  withheld.forEach((_, id) => undecidedIds.add(id));
  await store.removeStates(decisions.filter(({ hasPurgedState }) => hasPurgedState).map(({ entry }) => entry));
  await store.updateRecords([...withheld.keys()], ({ id, record }) => recordDenial(record, withheld.get(id)));
  decisions.filter(({ isDenied }) => isDenied).forEach(({ entry }) => reportDenial(options, { id: entry.id, reason: WITHHELD_REASON }));
  return removeDocuments(store, options, decisions.filter(({ action }) => action === 'remove'));
}

/** Returns the ids that changed meanwhile. @param {RxDbStore} store @param {Options} options @param {Decision[]} decisions */
async function removeDocuments(store, options, decisions) {
  if (decisions.length === 0) return [];
  for (const { entry: { doc } } of decisions) if (doc && !doc._deleted) await options.beforePurge?.(getBody(doc));
  // The pull has skipped the remaining winner of a document with an unsent edit, and does not repeat it.
  const downloads = await downloadWinners(store, options, store.replication.pull ? decisions.map(({ serverId }) => serverId) : []);
  const changedIds = await store.replaceDocuments(decisions.map(({ entry }) => entry), new Map(downloads.map(({ id, state }) => [id, state])));
  const versionsById = new Map(downloads.filter(({ id }) => !changedIds.includes(id)).map(({ id, version }) => [id, version]));
  await store.updateRecords([...versionsById.keys()], ({ id, record }) => {
    const download = record.downloads?.find(({ rev }) => rev === versionsById.get(id).rev);
    if (download) setBase(record, download);
  });
  return changedIds;
}

/** @param {RxDbStore} store @param {Options} options @param {string[]} serverIds */
async function downloadWinners(store, options, serverIds) {
  const downloads = await Promise.all((await fetchWinners(options, serverIds)).map((winner) => parseDownload(store, winner)));
  await recordDownloads(store, downloads);
  return downloads;
}

module.exports = { followRxDbPurges };
