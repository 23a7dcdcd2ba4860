'use strict';

// Removes purged documents from a PouchDB database; see docs/reference/devices.md.

const { correctPulledAttachments, indexWrittenAttachments, tolerateRemovedRevisions } = require('./pouchdb-adapter');
const { ROOT_PREFIX, readRootMarkers, trackUnsentRoots, unmarkStoredRoots } = require('./pouchdb-roots');
const { awaitRequest, compactRecord, listDamagedLeaves, listHistories, listMarkers, removeLeaves, replaceAttachments, runTransaction } = require('./pouchdb-store');
const { lockViewQueries, purgeViews } = require('./pouchdb-views');
const { reportDenial, retryChangedDocuments, scheduleChecks } = require('./purge-checks');
const { MAX_BATCH_SIZE, fetchDiff, formatRevision, postJson } = require('./purge-diff');

/**
 * @typedef {import('./purge-checks').Options} Options
 * @typedef {import('./purge-checks').Follower} Follower
 * @typedef {import('./purge-diff').DiffRow} DiffRow
 * @typedef {import('./purge-diff').History} History
 */

/** Marks a removal until the views are purged and the server's leaves are fetched. */
const REMOVAL_PREFIX = 'purgedb/removal/';

/** The options of the latest follower of each database. @type {WeakMap<object, Options>} */
const optionsByDatabase = new WeakMap();

/**
 * Purges from the PouchDB `database` what the server has purged, now and periodically.
 * Call it before the application writes to `database` or syncs it.
 *
 * @param {any} database @param {Options} options @returns {Follower}
 */
function followPouchDbPurges(database, options) {
  if (database.adapter !== 'indexeddb') {
    throw new TypeError(`PouchDB can purge only with the adapter "indexeddb", but the database has "${database.adapter}".`);
  }
  if (!optionsByDatabase.has(database)) {
    trackUnsentRoots(database, () => optionsByDatabase.get(database));
    indexWrittenAttachments(database, (error) => (optionsByDatabase.get(database).onError ?? console.warn)(error));
    correctPulledAttachments(database, (ids) => refetchLeaves(database, optionsByDatabase.get(database), ids));
    tolerateRemovedRevisions(database);
    lockViewQueries(database);
  }
  optionsByDatabase.set(database, options);
  const { checkPurges, cancel } = scheduleChecks(options, () => purgeDocuments(database, options));
  return { checkPurges, cancel };
}

/** Returns whether no leaf is undecided. @param {any} database @param {Options} options */
async function purgeDocuments(database, options) {
  await unmarkStoredRoots(database, options);
  const ids = await runTransaction(database, 'readonly', (docs) => awaitRequest(docs.getAllKeys()));
  const undecidedIds = new Set();
  try {
    while (ids.length > 0) await retryChangedDocuments(ids.splice(0, MAX_BATCH_SIZE), (batch) => purgeBatch(database, options, batch, undecidedIds));
  } finally {
    await finishRemovals(database, options);
  }
  return undecidedIds.size === 0;
}

/** Adds to `undecidedIds`, and returns the ids that changed meanwhile. @param {any} database @param {Options} options @param {string[]} ids @param {Set<string>} undecidedIds */
async function purgeBatch(database, options, ids, undecidedIds) {
  const records = await compactRecords(database, ids);
  const historiesById = new Map(records.map((record) => [record.id, listHistories(record)]));
  const rows = await fetchDiff(options, historiesById);
  const unsentRoots = new Map((await readRootMarkers(database, [...rows.keys()])).map((marker) => [marker.documentId, marker]));
  const changedIds = [];
  for (const record of records) {
    const { id } = record;
    const { purgedRevs, denials } = classifyLeaves(historiesById.get(id), rows.get(id), unsentRoots.get(id));
    if (denials.length > 0) undecidedIds.add(id);
    denials.forEach((denial) => reportDenial(options, { id, ...denial }));
    listDamagedLeaves(record).filter((rev) => !purgedRevs.includes(rev))
      .forEach((rev) => reportDenial(options, { id, rev, reason: 'The device lacks the bytes of an attachment of the revision.' }));
    if (purgedRevs.length > 0 && !(await purgeLeaves(database, options, id, purgedRevs, rows.get(id).leaves))) changedIds.push(id);
  }
  return changedIds;
}

/** An order erases superseded revisions without a trace, so a check retains none. @param {any} database @param {string[]} ids */
function compactRecords(database, ids) {
  return runTransaction(database, 'readwrite', async (docs) => {
    const records = (await Promise.all(ids.map((id) => awaitRequest(docs.get(id))))).filter(Boolean);
    records.filter(compactRecord).forEach((record) => docs.put(record));
    return records;
  });
}

/** @param {History[]} histories @param {DiffRow | undefined} row @param {import('./pouchdb-roots').RootMarker | undefined} unsentRoot */
function classifyLeaves(histories, row, unsentRoot) {
  const purgedRevs = [];
  const denials = [];
  for (const history of histories) {
    const rev = formatRevision(history);
    const hasContent = !history.doc._deleted || Object.keys(history.doc).length > 1;
    if (row?.purged.includes(rev.toLowerCase())) {
      const isUnsent = unsentRoot?.isPending || hasRoot(history, unsentRoot?.rev);
      if (hasContent && isUnsent) denials.push({ rev, reason: 'The device created the document under a purged id, and the server is not known to have stored it.' });
      else purgedRevs.push(rev);
    } else if (row?.refused.includes(rev.toLowerCase()) && hasContent) {
      denials.push({ rev, reason: 'The server refuses the revision because of a purge or an erasure order, but cannot prove that it is purged.' });
    }
  }
  return { purgedRevs, denials };
}

/** @param {History} history @param {string | undefined} root */
function hasRoot({ start, ids }, root) {
  return ids.some((hash, index) => root === `${start - index}-${hash}`);
}

/**
 * Removes the leaves `revs` in one transaction. Returns false if one of them is no longer a leaf.
 *
 * @param {any} database @param {Options} options @param {string} id @param {string[]} revs @param {string[]} serverLeaves
 */
async function purgeLeaves(database, options, id, revs, serverLeaves) {
  if (options.beforePurge) {
    for (const { ok: doc } of await database.get(id, { open_revs: revs, revs: true })) if (doc) await options.beforePurge(doc);
  }
  return runTransaction(database, 'readwrite', async (docs, meta) => {
    const [record, root, removal] = await Promise.all([docs.get(id), meta.get(ROOT_PREFIX + id), meta.get(REMOVAL_PREFIX + id)].map(awaitRequest));
    if (!record) return true;
    const leafRevs = listHistories(record).map(formatRevision);
    removeLeaves(record, revs);
    compactRecord(record);
    if (record.rev_tree.length === 0) docs.delete(id);
    else docs.put(record);
    if (!listHistories(record).some((history) => root?.isPending || hasRoot(history, root?.rev))) meta.delete(ROOT_PREFIX + id);
    // The removed ancestors may be leaves on the server, which no pull would repeat.
    // Without the helper, a pull stores a conflict with the attachments of the winner, which may be the purged leaf.
    const needsFetch = serverLeaves.some((rev) => !(rev in record.revs) || record.revs[rev].data._attachments);
    meta.put({ id: REMOVAL_PREFIX + id, documentId: id, needsFetch: needsFetch || removal?.needsFetch });
    return revs.every((rev) => leafRevs.includes(rev));
  });
}

/** @param {any} database @param {Options} options */
async function finishRemovals(database, options) {
  const markers = await listMarkers(database, REMOVAL_PREFIX);
  await purgeViews(database, markers.map(({ documentId }) => documentId));
  for (const { id, documentId, needsFetch } of markers) {
    if (!needsFetch || await fetchLeaves(database, options, documentId)) await runTransaction(database, 'readwrite', (_, meta) => void meta.delete(id));
  }
}

/** Marks `ids` first, so that the next check repeats a failed request. @param {any} database @param {Options} options @param {string[]} ids */
async function refetchLeaves(database, options, ids) {
  await runTransaction(database, 'readwrite', (_, meta) => ids.forEach((id) => meta.put({ id: REMOVAL_PREFIX + id, documentId: id, needsFetch: true })));
  for (const id of ids) await fetchLeaves(database, options, id);
}

/** Stores the server's leaves of `id`. Returns false while a legal hold blocks their reads. @param {any} database @param {Options} options @param {string} id */
async function fetchLeaves(database, options, id) {
  const [{ docs: rows }] = (await postJson(options, '_bulk_get?revs=true&attachments=true', { docs: [{ id }] })).results;
  const failure = rows.find(({ error }) => error && error.error !== 'not_found')?.error;
  if (failure?.error === 'forbidden') return false;
  if (failure) throw new Error(`POST _bulk_get returned the error ${failure.error}: ${failure.reason}`);
  const docs = rows.flatMap(({ ok }) => ok ?? []);
  if (docs.length > 0) await database.bulkDocs(structuredClone(docs), { new_edits: false });
  await runTransaction(database, 'readwrite', async (store) => {
    const record = await awaitRequest(store.get(id));
    if (!record) return;
    docs.forEach((doc) => replaceAttachments(record, doc));
    compactRecord(record);
    store.put(record);
  });
  return true;
}

module.exports = { followPouchDbPurges };
