'use strict';

// Records which documents a PouchDB created, until the server has stored them. It cannot tell them from those of a wholly purged id.

const { awaitRequest, listLeaves, listMarkers, runTransaction } = require('./pouchdb-store');
const { isStorableId, postJson, MAX_BATCH_SIZE } = require('./purge-diff');

/**
 * @typedef {import('./purge-checks').Options} Options
 * @typedef {{id: string, documentId: string, rev?: string, isPending?: boolean}} RootMarker While it is pending, any leaf may be a creation.
 */

const ROOT_PREFIX = 'purgedb/unsent-root/';

/** Marks each root that `database` creates, and tests the mark after each upload of it. @param {any} database @param {() => Options} getOptions */
function trackUnsentRoots(database, getOptions) {
  const { _bulkDocs: writeDocs, bulkGet: readDocs, info: readInfo } = database;
  const reportError = (error) => (getOptions().onError ?? console.warn)(error);

  /** The documents that a replication has read, and that may have a marker. */
  const offeredIds = new Set();
  let lastTest = Promise.resolve();

  function testOfferedRoots() {
    lastTest = lastTest.then(async () => {
      const ids = [...offeredIds];
      offeredIds.clear();
      // The upload may still be running. After a failure the markers stay, which loses nothing.
      const remainingIds = ids.length > 0 ? await readRootMarkers(database, ids).then((markers) => deleteStoredMarkers(database, getOptions(), markers)).catch(() => ids) : [];
      remainingIds.forEach((id) => offeredIds.add(id));
    });
    return lastTest;
  }

  database._bulkDocs = (request, writeOptions, callback) => {
    // A replication writes its checkpoint after each batch, and ends only after that.
    if (request.docs.some(({ _id, replicator }) => _id?.startsWith('_local/') && replicator)) {
      return void testOfferedRoots().then(() => writeDocs.call(database, request, writeOptions, callback));
    }
    // A creation that extends a tombstone has none of the earlier content, so it counts as a root.
    const isCreation = request.docs.map(({ _id, _rev }) => writeOptions.new_edits && !_rev && !_id?.startsWith('_local/'));
    const pendingIds = request.docs.flatMap(({ _id }, index) => (isCreation[index] && _id ? _id : []));
    if (!isCreation.includes(true)) return writeDocs.call(database, request, writeOptions, callback);
    // IndexedDB runs this transaction first, so a crash cannot leave a creation without a marker.
    updateMarkers(database, pendingIds, (marker) => ({ ...marker, isPending: true })).catch(reportError);
    writeDocs.call(database, request, writeOptions, (error, results) => {
      const revsById = new Map(error ? [] : results.filter(({ ok }, index) => ok && isCreation[index]).map(({ id, rev }) => [id, rev]));
      updateMarkers(database, [...new Set([...pendingIds, ...revsById.keys()])], ({ rev }, id) => ({ rev: revsById.get(id) ?? rev }))
        .catch(reportError).finally(() => callback(error, results));
    });
  };

  database.bulkGet = (request, ...rest) => {
    if (request.revs) request.docs.forEach(({ id }) => offeredIds.add(id));
    return readDocs.call(database, request, ...rest);
  };

  // A replication without a local checkpoint calls only this after each batch.
  database.info = (...infoArguments) => {
    testOfferedRoots();
    return readInfo.apply(database, infoArguments);
  };
}

/** Covers the uploads without a response or through another `PouchDB` object, and PouchDB's own `purge`. @param {any} database @param {Options} options */
async function unmarkStoredRoots(database, options) {
  await deleteStoredMarkers(database, options, await listMarkers(database, ROOT_PREFIX));
}

/** Deletes those `markers` whose creation the server has, or the device lacks. Returns the ids of the others. @param {any} database @param {Options} options @param {RootMarker[]} markers */
async function deleteStoredMarkers(database, options, markers) {
  const remainingIds = [];
  for (let startIndex = 0; startIndex < markers.length; startIndex += MAX_BATCH_SIZE) {
    const batch = markers.slice(startIndex, startIndex + MAX_BATCH_SIZE);
    const records = await runTransaction(database, 'readonly', (docs) => Promise.all(batch.map(({ documentId }) => awaitRequest(docs.get(documentId)))));
    const revsById = new Map(batch.flatMap(({ documentId, rev, isPending }, index) => (
      records[index] ? [[documentId, isPending ? listLeaves(records[index]).map((leaf) => leaf.rev) : [rev]]] : [])));
    const members = [...revsById].filter(([id]) => isStorableId(id));
    const missingById = members.length > 0 ? await postJson(options, '_revs_diff', Object.fromEntries(members)) : {};
    const isUnsent = (id) => revsById.has(id) && (!isStorableId(id) || Object.hasOwn(missingById, id));
    const obsoleteById = new Map(batch.filter(({ documentId }) => !isUnsent(documentId)).map((marker) => [marker.documentId, marker]));
    // The device may have created the document again meanwhile.
    const isUnchanged = (marker, id) => marker.rev === obsoleteById.get(id).rev && marker.isPending === obsoleteById.get(id).isPending;
    await updateMarkers(database, [...obsoleteById.keys()], (marker, id) => (isUnchanged(marker, id) ? {} : marker));
    remainingIds.push(...batch.map(({ documentId }) => documentId).filter(isUnsent));
  }
  return remainingIds;
}

/** @param {any} database @param {string[]} ids @returns {Promise<RootMarker[]>} */
async function readRootMarkers(database, ids) {
  return (await runTransaction(database, 'readonly', (_, meta) => Promise.all(ids.map((id) => awaitRequest(meta.get(ROOT_PREFIX + id)))))).filter(Boolean);
}

/** An absent marker is an empty object. @param {any} database @param {string[]} ids @param {(marker: Partial<RootMarker>, id: string) => Partial<RootMarker>} mapMarker */
async function updateMarkers(database, ids, mapMarker) {
  if (ids.length === 0) return;
  await runTransaction(database, 'readwrite', (_, meta) => Promise.all(ids.map(async (documentId) => {
    const id = ROOT_PREFIX + documentId;
    const marker = mapMarker(await awaitRequest(meta.get(id)) ?? {}, documentId);
    if (marker.rev || marker.isPending) meta.put({ ...marker, id, documentId });
    else meta.delete(id);
  })));
}

module.exports = { ROOT_PREFIX, readRootMarkers, trackUnsentRoots, unmarkStoredRoots };
