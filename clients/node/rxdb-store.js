'use strict';

// Records which server revision each document of an RxDB collection derives from. RxDB itself discards
// the revisions, and its replication state does not survive `replication.remove()`.

const { addConnectedStorageToCollection, createRevision, deepEqual, getAllCollectionDocuments, getFromMapOrCreate, normalizeMangoQuery, now, prepareQuery } = require('rxdb');

/**
 * @typedef {{rev: string, digest: string, ancestors: string[], isEmpty?: boolean}} Version A server revision, the digest of its local form, and the hashes of its ancestors.
 *
 * @typedef {object} SyncRecord
 * @property {string} [serverId]
 * @property {Version} [base] The revision from which the local document derives.
 * @property {Version[]} [downloads] Received revisions, which RxDB may not have stored.
 * @property {{digest: string, serverDigest: string, purgeState: string, purgedGeneration: number}[]} [uploads] Writes without a response.
 * @property {'synced' | 'unknown'} [origin] Describes a document that is older than the records.
 * @property {{digest: string, localRev: string, isStanding?: boolean}} [denial] The last content that could not be uploaded.
 *
 * @typedef {object} Entry
 * @property {string} id
 * @property {any} doc The document of the collection, if any. It may be a tombstone.
 * @property {string | undefined} digest That of `doc`.
 * @property {any} assumedState RxDB's copy of the server's document, if any.
 * @property {string | undefined} assumedDigest
 * @property {SyncRecord} record
 * @property {{doc: any, meta: any, record: any}} stored The rows that a write must name as `previous`.
 */

/**
 * RxDB's only way to remove a row is to clean up all tombstones up to an age.
 * The helper's tombstones have this write time, so that a cleanup removes no other.
 */
const ERASED_WRITE_TIME_MS = 2;
const CLEANUP_LIMIT_MS = 1e9;

/** No document id on the server is a lone underscore. */
const INITIALIZATION_ID = '_';
const DELETED_DIGEST = 'deleted';

/** @type {WeakMap<object, Map<string, Promise<any>>>} */
const recordStoragesByCollection = new WeakMap();

class RxDbStore {
  /** @param {any} replication */
  constructor(replication) {
    this.replication = replication;
    this.collection = replication.collection;
    this.primaryPath = this.collection.schema.primaryPath;
    this.documentStorage = this.collection.storageInstance.originalStorageInstance;
    this.startTimeMs = now();
  }

  /** Returns the ids of all documents, replication states and records. @returns {Promise<string[]>} */
  async listIds() {
    const records = await listRows(await this.#getRecordStorage());
    const states = (await this.#useMetaStorage(listRows)).filter(({ isCheckpoint }) => isCheckpoint === '0');
    const ids = new Set([...records, ...states].map(({ itemId }) => itemId));
    (await listRows(this.documentStorage)).forEach((doc) => ids.add(doc[this.primaryPath]));
    ids.delete(INITIALIZATION_ID);
    return [...ids];
  }

  /** @param {string[]} ids @returns {Promise<Entry[]>} */
  async loadEntries(ids) {
    return this.#readEntries(await this.#getRecordStorage(), ids);
  }

  /**
   * Stores the changes that `modifyRecord` makes to the record of each entry, and returns the entries.
   *
   * @param {string[]} ids @param {(entry: Entry) => void} [modifyRecord] @returns {Promise<Entry[]>}
   */
  async updateRecords(ids, modifyRecord = () => {}) {
    const storage = await this.#getRecordStorage();
    const entries = await this.#readEntries(storage, ids);
    entries.forEach(modifyRecord);
    entries.forEach(acceptStoredDownload);
    const changed = entries.filter(({ record, stored }) => !deepEqual(copyJson(record), stored.record?.checkpointData ?? {}));
    const conflictIds = await this.#writeRows(storage, changed.map(({ id, stored, record }) => createMetaRow(id, '1', stored.record, { checkpointData: copyJson(record) })));
    return conflictIds.size === 0 ? entries : [...entries.filter(({ id }) => !conflictIds.has(id)), ...await this.updateRecords([...conflictIds], modifyRecord)];
  }

  /**
   * Replaces the document of each entry with its element of `statesById`, or erases it. Returns the ids that changed since the entries were loaded.
   *
   * @param {Entry[]} entries @param {Map<string, any>} statesById The server's documents in their local form.
   */
  async replaceDocuments(entries, statesById) {
    const changedIds = await this.#writeRows(this.documentStorage, entries.flatMap(({ id, stored: { doc: previous } }) => {
      const state = statesById.get(id);
      const isLive = state && !state._deleted;
      const _meta = { ...previous?._meta, lwt: isLive ? now() : ERASED_WRITE_TIME_MS };
      return isLive || previous ? { previous, document: { ...isLive ? state : previous, _deleted: !isLive, _attachments: {}, _meta } } : [];
    }));
    const replaced = entries.filter(({ id }) => !changedIds.has(id));
    return [...changedIds, ...await this.#replaceStates(await this.#getRecordStorage(), replaced, statesById)];
  }

  /** Removes RxDB's copies of the server's documents, so it takes those of `entries` for unsent. @param {Entry[]} entries */
  async removeStates(entries) {
    const rows = entries.flatMap(({ id, stored }) => createMetaDeletion(id, stored.meta));
    if (rows.length > 0) await this.#useMetaStorage((storage) => this.#writeRows(storage, rows).then(() => cleanUpStorage(storage)));
  }

  /** Gives the documents of `entries` a new local revision, which starts a push. A conflict means that they have one. @param {Entry[]} entries */
  async touchDocuments(entries) {
    await this.#writeRows(this.documentStorage, entries.map(({ doc }) => ({ previous: doc, document: { ...doc, _meta: { ...doc._meta, lwt: now() } } })));
  }

  /** Runs `runAction` unless it has succeeded for `instance`, which identifies the server's database. @param {string} instance @param {() => Promise<void>} runAction */
  async runOncePerInstance(instance, runAction) {
    const storage = await this.#getRecordStorage();
    const [previous] = await storage.findDocumentsById([`${INITIALIZATION_ID}|1`], false);
    if (previous.checkpointData.instance === instance) return;
    await runAction();
    await this.#writeRows(storage, [createMetaRow(INITIALIZATION_ID, '1', previous, { checkpointData: { instance } })]);
  }

  /** Removes the rows that `replaceDocuments` has erased. */
  async removeErasedRows() {
    await this.#cleanUpStorages(await this.#getRecordStorage());
  }

  /** Returns a hash of the content of `state`. All tombstones are equal, because RxDB fills them with local fields. @param {any} state */
  async computeDigest(state) {
    if (state._deleted) return DELETED_DIGEST;
    const sortMembers = (_, value) => (value?.constructor === Object ? Object.fromEntries(Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1))) : value);
    return this.collection.database.hashFunction(JSON.stringify(getBody(state), sortMembers));
  }

  /** Reads in the reverse order of an erasure, so that an erased document never appears without its record. */
  async #readEntries(recordStorage, ids) {
    const readRows = async (storage, keys, path) => new Map((keys.length > 0 ? await storage.findDocumentsById(keys, true) : []).map((row) => [row[path], row]));
    const records = await readRows(recordStorage, ids.map((id) => `${id}|1`), 'itemId');
    const states = await this.#useMetaStorage((storage) => readRows(storage, ids.map((id) => `${id}|0`), 'itemId'));
    const docs = await readRows(this.documentStorage, ids, this.primaryPath);
    return Promise.all(ids.map(async (id) => {
      const stored = { doc: docs.get(id), meta: states.get(id), record: records.get(id) };
      const doc = stored.doc?._meta.lwt === ERASED_WRITE_TIME_MS ? undefined : stored.doc;
      const assumedState = stored.meta?._deleted ? undefined : stored.meta?.docData;
      const record = copyJson(stored.record?.checkpointData ?? {});
      const [digest, assumedDigest] = await Promise.all([doc, assumedState].map((state) => state && this.computeDigest(state)));
      const entry = { id, doc, digest, assumedState, assumedDigest, record, stored };
      acceptStoredDownload(entry);
      return entry;
    }));
  }

  async #replaceStates(recordStorage, entries, statesById) {
    const erasedIds = entries.map(({ id }) => id).filter((id) => !statesById.has(id));
    if (erasedIds.length > 0) await this.#removeOtherStates(erasedIds);
    const changedIds = await this.#useMetaStorage((storage) => this.#writeRows(storage, entries.flatMap(({ id, stored }) => {
      const docData = statesById.get(id);
      return docData && !docData._deleted && this.replication.push ? createMetaRow(id, '0', stored.meta, { docData }) : createMetaDeletion(id, stored.meta);
    })));
    // A record must not outlive its document, whatever a push has added, or it would describe the next one with that id.
    for (let ids = erasedIds; ids.length > 0;) {
      const records = await recordStorage.findDocumentsById(ids.map((id) => `${id}|1`), false);
      ids = [...await this.#writeRows(recordStorage, records.map((record) => createMetaRow(record.itemId, '1', record, { _deleted: true })))];
    }
    return [...changedIds];
  }

  /** Removes `ids` from the states of the collection's other replications, such as one with a former identifier. @param {string[]} ids */
  async #removeOtherStates(ids) {
    const { collectionName: ownName } = await this.replication.metaInfoPromise;
    const { name, schema, database } = this.collection;
    const { data } = (await getAllCollectionDocuments(database.internalStore)).find((doc) => doc.data.name === name && doc.data.version === schema.version);
    for (const { collectionName } of data.connectedStorages.filter((each) => each.collectionName.startsWith('rx-replication-meta-') && each.collectionName !== ownName)) {
      const storage = await this.#openStorage(collectionName);
      try {
        const states = await storage.findDocumentsById(ids.map((id) => `${id}|0`), false);
        await this.#writeRows(storage, states.map((state) => createMetaDeletion(state.itemId, state)));
        await cleanUpStorage(storage);
      } finally {
        await storage.close();
      }
    }
  }

  async #cleanUpStorages(recordStorage) {
    await this.#useMetaStorage(cleanUpStorage);
    await cleanUpStorage(recordStorage);
    await cleanUpStorage(this.documentStorage, () => Date.now() - CLEANUP_LIMIT_MS);
  }

  /** Returns the ids of the `rows` whose `previous` is outdated. @returns {Promise<Set<string>>} */
  async #writeRows(storage, rows) {
    if (rows.length === 0) return new Set();
    const writes = rows.map(({ previous, document }) => ({ previous, document: { ...document, _rev: createRevision(this.collection.database.token, previous) } }));
    const { error: errors } = await storage.bulkWrite(writes, 'purgedb');
    const failure = errors.find(({ status }) => status !== 409);
    if (failure) throw new Error(`RxDB failed to write to ${storage.collectionName} with status ${failure.status}.`, { cause: failure });
    const path = storage === this.documentStorage ? this.primaryPath : 'itemId';
    return new Set(errors.map(({ writeRow }) => writeRow.document[path]));
  }

  /** Opens RxDB's replication state separately, because a replication closes its own instance when it ends. */
  async #useMetaStorage(useStorage) {
    const storage = await this.#openStorage((await this.replication.metaInfoPromise).collectionName);
    try {
      return await useStorage(storage);
    } finally {
      await storage.close();
    }
  }

  async #openStorage(collectionName) {
    const { storage, name: databaseName, token: databaseInstanceToken, multiInstance, password } = this.collection.database;
    const { schema } = await this.replication.metaInfoPromise;
    return storage.createStorageInstance({ databaseName, collectionName, databaseInstanceToken, multiInstance, password, schema, options: {}, devMode: false });
  }

  /** All replications of a collection with one database or partition share the records, whatever their identifier or host. */
  #getRecordStorage() {
    const storages = getFromMapOrCreate(recordStoragesByCollection, this.collection, () => new Map());
    const { pathname } = new URL(this.replication.url, 'http://localhost');
    return getFromMapOrCreate(storages, pathname, () => this.#openRecordStorage(pathname).catch((error) => {
      storages.delete(pathname);
      throw error;
    }));
  }

  /** The records have the form of checkpoints, so RxDB migrates and removes them with the collection. */
  async #openRecordStorage(pathname) {
    const name = `purgedb-records-${await this.collection.database.hashFunction(this.collection.name + pathname)}`;
    const storage = await this.#openStorage(name);
    this.collection.onClose.push(() => storage.close());
    await addConnectedStorageToCollection(this.collection, name, (await this.replication.metaInfoPromise).schema);
    const docs = await listRows(this.documentStorage);
    const readEntries = (selectedDocs) => this.#readEntries(storage, selectedDocs.map((doc) => doc[this.primaryPath]));
    // A crash may have interrupted an erasure, whose record must not describe a later document with that id.
    await this.#replaceStates(storage, await readEntries(docs.filter(({ _meta }) => _meta.lwt === ERASED_WRITE_TIME_MS)), new Map());
    await this.#cleanUpStorages(storage);
    if ((await storage.findDocumentsById([`${INITIALIZATION_ID}|1`], false)).length === 0) {
      const entries = (await readEntries(docs)).filter((entry) => entry.doc?._meta.lwt < this.startTimeMs);
      const getOrigin = (entry) => (isSynced(entry) || !this.replication.push ? 'synced' : 'unknown');
      await this.#writeRows(storage, entries.map((entry) => createMetaRow(entry.id, '1', undefined, { checkpointData: { origin: getOrigin(entry) } })));
      await this.#writeRows(storage, [createMetaRow(INITIALIZATION_ID, '1', undefined, { checkpointData: {} })]);
    }
    return storage;
  }
}

/** Records that the local document derives from `version`, which supersedes the earlier downloads and all uploads. @param {SyncRecord} record @param {Version} version */
function setBase(record, version) {
  const laterDownloads = record.downloads?.slice(record.downloads.indexOf(version) + 1 || Infinity);
  const uploads = record.base?.rev === version.rev ? record.uploads : undefined;
  Object.assign(record, { base: version, downloads: laterDownloads?.length > 0 ? laterDownloads : undefined, uploads, origin: undefined });
}

/** Makes the latest download whose content RxDB holds the base. @param {Entry} entry */
function acceptStoredDownload({ digest, assumedDigest, record }) {
  const download = record.downloads?.findLast((version) => [digest, assumedDigest].includes(version.digest));
  if (download) setBase(record, download);
}

/** Returns whether the server has held the document. RxDB sets `_meta.o` in a pulled one. @param {Entry} entry */
function isSynced({ doc, assumedState, record }) {
  return Boolean(record.base || record.origin === 'synced' || assumedState || doc?._meta.o);
}

/** Returns the application's fields of `state`. @param {any} state */
function getBody({ _attachments, _deleted, _meta, _rev, ...body }) {
  return body;
}

function createMetaRow(itemId, isCheckpoint, previous, members) {
  return { previous, document: { id: `${itemId}|${isCheckpoint}`, itemId, isCheckpoint, _deleted: false, _attachments: {}, _meta: { lwt: now() }, ...members } };
}

/** RxDB reads a deleted replication state until the cleanup, so it retains its document. */
function createMetaDeletion(itemId, previous) {
  return previous ? createMetaRow(itemId, '0', previous, { _deleted: true, docData: previous.docData }) : [];
}

/** @param {any} storage @param {() => number} [getMinAgeMs] */
async function cleanUpStorage(storage, getMinAgeMs = () => 0) {
  while (!(await storage.cleanup(getMinAgeMs())));
}

/** Returns all rows of an RxDB storage instance, including the deleted ones. */
async function listRows(storage) {
  return (await storage.query(prepareQuery(storage.schema, normalizeMangoQuery(storage.schema, {})))).documents;
}

/** Omits the undefined members. */
function copyJson(value) {
  return JSON.parse(JSON.stringify(value));
}

module.exports = { DELETED_DIGEST, RxDbStore, acceptStoredDownload, getBody, isSynced, setBase };
