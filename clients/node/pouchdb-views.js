'use strict';

// Removes purged documents and superseded revisions from the views of a PouchDB database, and from its log `_local/purges`.

const { awaitRequest, compactRecord, runTransaction } = require('./pouchdb-store');
const { runWithLock } = require('./purge-checks');

/** PouchDB indexes no id with a leading underscore. */
const ERASED_ID = '_purged';

/** A view lists the ids of the rows of each document in a local document. Such an id holds the row's key. */
const ROW_LIST_PREFIX = '_local/doc_';

/** The `query` method of each database before `lockViewQueries`, which a plugin may have wrapped. @type {WeakMap<object, Function>} */
const unlockedQueries = new WeakMap();

/** A query may write the rows of a removed document, and skips the log entries that are added while it runs. @param {any} database */
function lockViewQueries(database) {
  unlockedQueries.set(database, database.query);
  // pouchdb-find stores an index with `partial_filter_selector` as a view.
  for (const methodName of ['query', 'find', 'createIndex'].filter((name) => database[name])) {
    const runQuery = database[methodName];
    database[methodName] = (...queryArguments) => {
      const callback = queryArguments.length > 1 && typeof queryArguments.at(-1) === 'function' ? queryArguments.pop() : undefined;
      const result = runWithLock(`views/${database.name}`, 'shared', () => runQuery.apply(database, queryArguments));
      return callback ? result.then((response) => void callback(null, response), callback) : result;
    };
  }
}

/** Updates the views, and leaves only the rows of current winners in them. @param {any} database @param {string[]} removedIds */
function purgeViews(database, removedIds) {
  return runWithLock(`views/${database.name}`, 'exclusive', async () => {
    const listStorageNames = async () => Object.keys((await findDocument(database, '_local/_pouch_dependentDbs'))?.dependentDbs ?? {});
    // A view with another adapter has no records in IndexedDB.
    const openStorages = (names) => (database.__opts.view_adapter ? [] : names.map((name) => openViewStorage(database, name)));
    const storageNames = await listStorageNames();
    const log = await findDocument(database, '_local/purges') ?? { _id: '_local/purges', purges: [] };
    const storedIds = new Set(await runTransaction(database, 'readonly', (docs) => awaitRequest(docs.getAllKeys())));
    // Only the entries of PouchDB's own `purge` have a revision.
    const changedIds = new Set(storageNames.length > 0 ? [...removedIds, ...log.purges.filter(({ rev }) => rev).map(({ docId }) => docId)] : []);
    // An update would retain the former rows of a document whose winner has generation 1.
    for (const storage of openStorages(storageNames)) await deleteRows(storage, (id) => changedIds.has(id) || !storedIds.has(id));
    const loggedIds = [...log.purges.map(({ docId }) => docId), ...changedIds];
    await writeLog(database, log, loggedIds);

    for (const view of Object.keys((await findDocument(database, '_local/mrviews'))?.views ?? {})) {
      // The rows of the removed documents are gone, so a deleted or invalid view must not fail the check.
      await unlockedQueries.get(database).call(database, view, { limit: 0, reduce: false }).catch(() => {});
    }
    // The update of a changed definition has created a storage.
    for (const storage of openStorages(await listStorageNames())) {
      // No name reaches the storage of a former definition. If one does again, its update indexes these documents anew.
      const outdatedIds = await listUnindexedIds(database, storage);
      await deleteRows(storage, (id) => outdatedIds.has(id));
      await removeTombstones(storage);
    }
    // A view identifies the entries of the log by their index, so they stay without their ids.
    await writeLog(database, log, loggedIds.map((id) => (storedIds.has(id) ? id : ERASED_ID)));
  });
}

/** Returns the documents that have changed since the last update of the view `storage`. @param {any} database @param {any} storage */
async function listUnindexedIds(database, storage) {
  const range = IDBKeyRange.lowerBound((await findDocument(storage, '_local/lastSeq'))?.seq ?? 0, true);
  return new Set(await runTransaction(database, 'readonly', (docs) => awaitRequest(docs.index('seq').getAllKeys(range))));
}

/** Updates `log`, which makes each view index the new elements of `ids` again. @param {any} database @param {any} log @param {string[]} ids */
async function writeLog(database, log, ids) {
  const purges = ids.map((docId, purgeSeq) => ({ docId, purgeSeq }));
  if (JSON.stringify(purges) === JSON.stringify(log.purges)) return;
  log._rev = (await database.put(Object.assign(log, { purges, purgeSeq: ids.length - 1 }))).rev;
}

/** PouchDB retains every object that it opens. @type {Map<string, any>} */
const viewStoragesByName = new Map();

/** @param {any} database @param {string} name */
function openViewStorage(database, name) {
  if (!viewStoragesByName.has(name)) viewStoragesByName.set(name, new database.constructor(name, database.__opts).once('destroyed', () => viewStoragesByName.delete(name)));
  return viewStoragesByName.get(name);
}

/** @param {IDBObjectStore} meta */
function readRowLists(meta) {
  return awaitRequest(meta.getAll(IDBKeyRange.bound(ROW_LIST_PREFIX, `${ROW_LIST_PREFIX}\uffff\uffff`)));
}

/** @param {import('./pouchdb-store').StoredRecord} rowList @returns {string[]} */
function getKeys(rowList) {
  return rowList.revs[rowList.rev].data.keys;
}

/** Removes the rows of the documents that `isSelected` accepts. @param {any} storage @param {(id: string) => boolean} isSelected */
async function deleteRows(storage, isSelected) {
  const rowLists = (await runTransaction(storage, 'readonly', (_, meta) => readRowLists(meta))).filter(({ id }) => isSelected(id.slice(ROW_LIST_PREFIX.length)));
  const liveRows = (await storage.allDocs({ keys: rowLists.flatMap(getKeys) })).rows.filter(({ value }) => value && !value.deleted);
  // Only an ordinary deletion updates `total_rows`.
  if (liveRows.length > 0) await storage.bulkDocs(liveRows.map(({ id, value }) => ({ _id: id, _rev: value.rev, _deleted: true })));
  if (rowLists.length > 0) await removeTombstones(storage);
}

/** A tombstone retains the key and the value of its row. @param {any} storage */
async function removeTombstones(storage) {
  await runTransaction(storage, 'readwrite', async (docs, meta) => {
    const rows = await awaitRequest(docs.getAll());
    const liveKeys = new Set(rows.filter(({ deleted }) => !deleted).map(({ id }) => id));
    rows.filter(({ deleted }) => deleted).forEach(({ id }) => docs.delete(id));
    rows.filter((row) => !row.deleted && compactRecord(row)).forEach((row) => docs.put(row));
    for (const rowList of await readRowLists(meta)) {
      const keys = getKeys(rowList).filter((key) => liveKeys.has(key));
      if (keys.length === 0) meta.delete(rowList.id);
      else if (keys.length < getKeys(rowList).length) meta.put({ ...rowList, data: { keys }, revs: { [rowList.rev]: { data: { keys } } } });
    }
  });
}

/** @param {any} database @param {string} id */
function findDocument(database, id) {
  return database.get(id).catch((error) => (error.status === 404 ? undefined : Promise.reject(error)));
}

module.exports = { lockViewQueries, purgeViews };
