'use strict';

// Removes purged documents from an RxDB collection; see docs/reference/devices.md.

const { normalizeMangoQuery, prepareQuery } = require('rxdb');
const { fetchDiff, scheduleChecks } = require('./purge-checks');

/**
 * @typedef {import('./purge-checks').Options} Options
 * @typedef {import('./purge-checks').Follower} Follower
 */

/**
 * Removes what the server has purged, now and periodically. Call it in the task that calls `replicateCouchDB`.
 * It also keeps RxDB from writing a purged document back, and from repeating a refused write.
 *
 * @param {any} replication
 * @param {Partial<Options>} [overrides]
 * @returns {Follower}
 */
function followRxDbPurges(replication, overrides) {
  const options = { url: replication.url, fetch: replication.fetch, ...overrides };
  /** The documents whose tombstones the helper wrote, and must not push. @type {Set<string>} */
  const removedIds = new Set();
  const follower = scheduleChecks(options, () => purgeRxDbDocuments(replication, options, removedIds));
  const sendRequest = replication.fetch;
  replication.fetch = async (url, init) => {
    if (!url.startsWith(`${replication.url}_bulk_docs`)) return sendRequest(url, init);
    const edits = JSON.parse(init.body).docs.filter((doc) => !(doc._deleted && removedIds.has(doc._id)));
    const docs = await omitPurgedEdits(replication, edits, options);
    const response = await sendRequest(url, { ...init, body: JSON.stringify({ docs }) });
    if (!response.ok) return response;
    const rows = await response.json();
    rows.filter((row) => row.error === 'forbidden').forEach((row) => (options.onDenied ?? console.warn)(row));
    return Response.json(rows.filter((row) => row.error !== 'forbidden'));
  };
  replication.canceled$.subscribe((isCanceled) => isCanceled && follower.cancel());
  return follower;
}

/** RxDB sends the edit of a document that the server no longer has as a creation. */
async function omitPurgedEdits(replication, docs, options) {
  const purgedIds = await selectPurgedIds(options, docs.filter((doc) => !doc._rev).map((doc) => doc._id));
  if (purgedIds.size === 0) return docs;
  const syncedIds = new Set((await listServerStates(replication)).map((state) => state.itemId));
  return docs.filter((doc) => !(purgedIds.has(doc._id) && syncedIds.has(doc._id)));
}

/** @param {any} replication @param {Options} options @param {Set<string>} removedIds */
async function purgeRxDbDocuments(replication, options, removedIds) {
  await replication.awaitInSync();
  const { collection, metaInstance } = replication;
  // Without a push, RxDB stores no server states. With one, a document that lacks it is new.
  const syncedIds = replication.push
    ? (await listServerStates(replication)).map((state) => state.itemId)
    : (await listRecords(collection.storageInstance)).map((doc) => doc[collection.schema.primaryPath]);
  const candidateIds = [...await selectPurgedIds(options, syncedIds)];
  const candidates = await collection.findByIds(candidateIds).exec();
  // The sync may have stored a document that was created again since the first answer.
  const purgedIds = await selectPurgedIds(options, candidateIds);
  if (purgedIds.size === 0) return;
  const docs = [...candidates.values()].filter((doc) => purgedIds.has(doc.primary));
  for (const doc of docs) await options.beforePurge?.(doc.toJSON());
  docs.forEach((doc) => removedIds.add(doc.primary));
  const { error: errors } = await collection.bulkRemove(docs);
  errors.forEach((error) => removedIds.delete(error.documentId));
  if (errors.length > 0) throw new Error(`RxDB failed to remove ${errors.length} purged documents.`);

  // The cleanup removes all older tombstones, so the user's own deletions must be pushed first.
  const removalTimeMs = await waitForNextTimestamp();
  await replication.awaitInSync();
  while (!(await collection.storageInstance.cleanup(Date.now() - removalTimeMs)));
  removedIds.clear();
  const states = (await listServerStates(replication)).filter((state) => purgedIds.has(state.itemId));
  const writes = states.map((previous) => ({
    previous,
    document: { ...previous, _deleted: true, _rev: `${parseInt(previous._rev, 10) + 1}-purge`, _meta: { lwt: Date.now() } },
  }));
  if (writes.length > 0 && (await metaInstance.bulkWrite(writes, 'purge')).error.length > 0) {
    throw new Error('RxDB failed to remove the server states of the purged documents.');
  }
  await waitForNextTimestamp();
  while (!(await metaInstance.cleanup(0)));
}

/** Returns RxDB's copies of the documents as the server last had them. */
async function listServerStates(replication) {
  return (await listRecords(replication.metaInstance)).filter((record) => record.isCheckpoint === '0');
}

/** Returns all records of an RxDB storage instance, including the deleted ones. */
async function listRecords(storage) {
  return (await storage.query(prepareQuery(storage.schema, normalizeMangoQuery(storage.schema, {})))).documents;
}

/** Returns a time after RxDB's timestamps of all earlier writes, which have fractional milliseconds. */
async function waitForNextTimestamp() {
  await new Promise((resolve) => setTimeout(resolve, 10));
  return Date.now();
}

/** Returns those of `ids` that have no revision left after a purge. @returns {Promise<Set<string>>} */
async function selectPurgedIds(options, ids) {
  return new Set(Object.entries(await fetchDiff(options, ids)).filter(([, { leaves, lost }]) => leaves.length === 0 && !lost).map(([id]) => id));
}

module.exports = { followRxDbPurges };
