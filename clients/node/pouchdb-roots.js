'use strict';

// Records which documents a PouchDB created and has not uploaded. The server cannot tell them from those of a wholly purged id.

const { awaitRequest, listMarkers, runTransaction } = require('./pouchdb-store');
const { fetchDiff, isStorableId, parseRevision, postJson, MAX_BATCH_SIZE } = require('./purge-diff');

/**
 * @typedef {import('./purge-checks').Options} Options
 * @typedef {{id: string, documentId: string, rev: string}} RootMarker
 */

const ROOT_PREFIX = 'purgedb/unsent-root/';

/** Marks each root that `database` creates, until a replication reads it for an upload that can succeed. @param {any} database @param {() => Options} getOptions */
function trackUnsentRoots(database, getOptions) {
  const { _bulkDocs: writeDocs, bulkGet: readDocs } = database;

  database._bulkDocs = (request, writeOptions, callback) => {
    // A creation that extends a tombstone has none of the earlier content, so it counts as a root.
    const isCreation = request.docs.map(({ _rev }) => writeOptions.new_edits && !_rev);
    writeDocs.call(database, request, writeOptions, (error, results) => {
      const roots = error ? [] : results.filter(({ ok, id }, index) => ok && isCreation[index] && !id.startsWith('_local/'));
      if (roots.length === 0) return callback(error, results);
      runTransaction(database, 'readwrite', (_, meta) => roots.forEach(({ id, rev }) => meta.put({ id: ROOT_PREFIX + id, documentId: id, rev })))
        .catch(getOptions().onError ?? console.warn).finally(() => callback(null, results));
    });
  };

  database.bulkGet = (request, callback) => {
    // After a failure the marks stay, which loses nothing, and the next check tests them again.
    const ids = request.revs ? request.docs.map(({ id }) => id) : [];
    return unmarkAdmissibleRoots(database, getOptions(), ids).catch(() => {}).then(() => readDocs.call(database, request, ...callback ? [callback] : []));
  };
}

/** @param {any} database @param {Options} options @param {string[]} ids */
async function unmarkAdmissibleRoots(database, options, ids) {
  const markers = await readRootMarkers(database, ids);
  const rows = await fetchDiff(options, new Map(markers.map(({ documentId, rev }) => [documentId, [parseRevision(rev)]])));
  await deleteMarkers(database, markers.filter(({ documentId, rev }) => {
    const { purged = [], refused = [] } = rows.get(documentId) ?? {};
    return ![...purged, ...refused].includes(rev);
  }));
}

/** Covers the uploads through another `PouchDB` object of the same database, and PouchDB's own `purge`. @param {any} database @param {Options} options */
async function unmarkStoredRoots(database, options) {
  const allMarkers = await listMarkers(database, ROOT_PREFIX);
  await runTransaction(database, 'readwrite', (docs, meta) => Promise.all(allMarkers.map(async ({ id, documentId }) => (
    await awaitRequest(docs.count(documentId)) === 0 && meta.delete(id)))));
  const markers = allMarkers.filter(({ documentId }) => isStorableId(documentId));
  while (markers.length > 0) {
    const batch = markers.splice(0, MAX_BATCH_SIZE);
    const missingById = await postJson(options, '_revs_diff', Object.fromEntries(batch.map(({ documentId, rev }) => [documentId, [rev]])));
    await deleteMarkers(database, batch.filter(({ documentId }) => !Object.hasOwn(missingById, documentId)));
  }
}

/** @param {any} database @param {string[]} ids @returns {Promise<RootMarker[]>} */
async function readRootMarkers(database, ids) {
  return (await runTransaction(database, 'readonly', (_, meta) => Promise.all(ids.map((id) => awaitRequest(meta.get(ROOT_PREFIX + id)))))).filter(Boolean);
}

/** @param {any} database @param {RootMarker[]} markers */
async function deleteMarkers(database, markers) {
  if (markers.length > 0) await runTransaction(database, 'readwrite', (_, meta) => markers.forEach(({ id }) => meta.delete(id)));
}

module.exports = { ROOT_PREFIX, readRootMarkers, trackUnsentRoots, unmarkStoredRoots };
