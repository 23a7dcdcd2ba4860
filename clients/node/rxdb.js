'use strict';

// Removes purged documents from an RxDB collection; see docs/reference/devices.md.

const { batchArray, promiseWait, writeDocToDocState } = require('rxdb');
const { reportDenial, retryChangedDocuments, scheduleChecks } = require('./purge-checks');
const { MAX_BATCH_SIZE } = require('./purge-diff');
const { WITHHELD_REASON, applyPushModifier, decideActions, recordDenial } = require('./rxdb-decisions');
const { fetchWinners, parseDownload, recordDownloads, resendLostDocuments, trackDownloads } = require('./rxdb-downloads');
const { PullGuard } = require('./rxdb-pulls');
const { guardStates, purgeOtherStates } = require('./rxdb-states');
const { RxDbStore, descendsFrom, getBody, isSynced, isUnsentCreation, precedesBase } = require('./rxdb-store');
const { RxDbUploader } = require('./rxdb-uploads');
const { guardWrites } = require('./rxdb-writes');

/**
 * @typedef {import('./purge-checks').Options} Options
 * @typedef {import('./purge-checks').Follower} Follower
 * @typedef {import('./rxdb-decisions').Decision} Decision
 * @typedef {import('./rxdb-store').Entry} Entry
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
  const pullGuard = new PullGuard(store);
  guardWrites(store);
  const start = observeStart(replication, (internalState) => {
    guardStates(store, internalState.input.metaInstance);
    pullGuard.attachTo(internalState);
    if (replication.push) uploader.attachTo(internalState);
  });
  const { checkPurges, cancel, requestCheck, finishChecks } = scheduleChecks(options, async () => {
    const isPulled = await waitForPull(replication, start);
    return await purgeDocuments(store, options) && isPulled;
  });
  const uploader = new RxDbUploader(store, options, requestCheck);
  if (replication.push) replication.push.handler = (rows) => uploader.pushRows(rows);
  trackDownloads(store, options, pullGuard);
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
  const batches = batchArray(await store.listIds(), MAX_BATCH_SIZE);
  try {
    for (const batch of batches) {
      await retryChangedDocuments(batch, (ids) => purgeBatch(store, options, ids, undecidedIds));
      // RxDB writes this checkpoint after the states of a push.
      const pushTimeMs = await store.loadPushTimeMs();
      const entries = await store.loadEntries(batch);
      await purgeOtherStates(store, options, entries);
      if (!store.replication.push) continue;
      // No pull reveals the documents that the server has lost altogether.
      await resendLostDocuments(store, options, await selectSendable(store, entries));
      await store.touchDocuments(entries.filter((entry) => isSkippedWrite(store, entry, pushTimeMs)));
    }
    await store.removeErasedRows();
    for (const batch of batches) await storeSkippedDownloads(store, options, await store.loadEntries(batch));
  } finally {
    await store.removeErasedRows();
  }
  return undecidedIds.size === 0;
}

/**
 * RxDB skips the pull of a document with an erased row or an unsent edit. If another edit reverts that one, no push fetches the revision either.
 *
 * @param {RxDbStore} store @param {Options} options @param {Entry[]} entries
 */
async function storeSkippedDownloads(store, options, entries) {
  const isUnedited = ({ digest, assumedDigest, record: { base, uploads } }) => !uploads && base && digest === base.digest && digest === (assumedDigest ?? digest);
  const skipped = entries.filter((entry) => entry.record.downloads && (entry.doc ? isUnedited(entry) : store.replication.pull));
  const downloadsById = new Map((await downloadWinners(store, options, skipped.map(({ record }) => record.serverId))).map((download) => [download.id, download]));
  const outdated = skipped.filter(({ id, doc, digest, record }) => {
    const version = downloadsById.get(id)?.version;
    return version && (!doc || (version.digest !== digest && descendsFrom(version, record.base.rev)));
  });
  if (outdated.length > 0) await storeDownloads(store, outdated, outdated.map(({ id }) => downloadsById.get(id)));
}

/**
 * Returns whether the push checkpoint has passed an unsent write. RxDB advances it with each event, and that of an earlier write
 * may follow, as from another tab. No push repeats that write if the replication ends first.
 *
 * @param {RxDbStore} store @param {Entry} entry @param {number} [pushTimeMs]
 */
function isSkippedWrite({ replication, collection, hasAttachments }, entry, pushTimeMs = 0) {
  const { doc, digest, assumedState, record: { base, denial } } = entry;
  if (!doc || doc._meta.lwt >= pushTimeMs || doc._meta.lwt <= (replication.push.initialCheckpoint?.lwt ?? 0)) return false;
  if ([base?.digest, denial?.digest].includes(digest) || !(base || isUnsentCreation(entry))) return false;
  return !assumedState || !collection.conflictHandler.isEqual(assumedState, writeDocToDocState(doc, hasAttachments, false), 'upstream-check-if-equal');
}

/** Omits the `entries` that the server or the push modifier refuses, which each check would push again. @param {RxDbStore} store @param {Entry[]} entries */
async function selectSendable(store, entries) {
  const candidates = entries.filter(({ doc, digest, record }) => doc && record.base && record.denial?.digest !== digest);
  const states = await Promise.all(candidates.map(({ doc }) => applyPushModifier(store, doc)));
  return candidates.filter((_, index) => states[index] !== null);
}

/** Adds to `undecidedIds`, and returns the ids that changed meanwhile. @param {RxDbStore} store @param {Options} options @param {string[]} ids @param {Set<string>} undecidedIds */
async function purgeBatch(store, options, ids, undecidedIds) {
  const hasUnknownRevision = (entry) => entry.record.uploads || (!entry.record.base && (isSynced(entry) || entry.record.origin));
  const unknown = (await store.loadEntries(ids)).filter(hasUnknownRevision);
  await downloadWinners(store, options, unknown.map(({ id, record }) => record.serverId ?? id));
  const decisions = await decideActions(store, options, await store.updateRecords(ids));

  const withheld = new Map(decisions.filter(({ action }) => action === 'withhold').map((decision) => [decision.entry.id, decision]));
  withheld.forEach((_, id) => undecidedIds.add(id));
  // No question has covered the content of a state that precedes the base.
  const hasInvalidState = ({ entry, action, hasPurgedState }) => hasPurgedState || (action !== 'remove' && precedesBase(entry));
  await store.removeStates(decisions.filter(hasInvalidState).map(({ entry }) => entry));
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
  const entries = decisions.map(({ entry }) => entry);
  const { changedIds, invalidIds } = await storeDownloads(store, entries, downloads);
  const unreplaced = entries.filter(({ id }) => invalidIds.includes(id));
  return unreplaced.length > 0 ? [...changedIds, ...(await storeDownloads(store, unreplaced, [])).changedIds] : changedIds;
}

/** Erases those `entries` that have no download. @param {RxDbStore} store @param {Entry[]} entries @param {import('./rxdb-downloads').Download[]} downloads */
async function storeDownloads(store, entries, downloads) {
  const storable = await Promise.all(downloads.map(async (download) => {
    // Only a pull modifier supplies the data of an attachment.
    const state = { ...download.state, _attachments: Object.fromEntries(Object.entries(store.hasAttachments && download.state._attachments || {}).filter(([, { data }]) => data)) };
    return { ...download, state, version: { ...download.version, ...await store.computeLocalDigests(state) } };
  }));
  // After a crash, only the recorded digest identifies the stored revision.
  const altered = storable.filter(({ version }, index) => version.digest !== downloads[index].version.digest);
  if (altered.length > 0) await recordDownloads(store, altered);
  return store.replaceDocuments(entries, new Map(storable.map((download) => [download.id, download])));
}

/** @param {RxDbStore} store @param {Options} options @param {string[]} serverIds */
async function downloadWinners(store, options, serverIds) {
  const downloads = await Promise.all((await fetchWinners(options, serverIds)).map((winner) => parseDownload(store, winner)));
  await recordDownloads(store, downloads);
  return downloads;
}

module.exports = { followRxDbPurges };
