'use strict';

// Records which server revision each document of an RxDB collection derives from. RxDB itself discards
// the revisions, and its replication state does not survive `replication.remove()`.

const { addConnectedStorageToCollection, createRevision, deepEqual, getAllCollectionDocuments, getFromMapOrCreate, getHeightOfRevision, normalizeMangoQuery, now, prepareQuery, stripAttachmentsDataFromDocument } = require('rxdb');
const { runWithLock } = require('./purge-checks');
const { parseRevision } = require('./purge-diff');
const { migrateDigests, recordObservations, waitForMigration } = require('./rxdb-migrations');

/**
 * @typedef {object} Version A server revision.
 * @property {string} rev
 * @property {string} digest That of its local form.
 * @property {string} [bodyDigest] If it is a tombstone, that of the members of its local form.
 * @property {string} serverDigest That of its body and its attachments on the server.
 * @property {string} [attachmentDigest] That of its attachments, if it has any.
 * @property {Record<string, string>} [localAttachments] The digests and types of the attachments of its local form, by the hash of their name.
 * @property {Record<string, string>} [serverAttachments] The same for those on the server.
 * @property {string[]} ancestors Their hashes, newest first.
 * @property {boolean} [isEmpty] Whether it is a tombstone without members.
 * @property {string} [formerDigest] If this device uploaded it, the digest of the replication state before that.
 * @property {number | null} [creationId] If this device uploaded it, the creation from which it derives.
 *
 * @typedef {Pick<Version, 'digest' | 'bodyDigest' | 'localAttachments' | 'serverDigest' | 'formerDigest' | 'creationId'> & {purgeState: string, creationToken?: string}} Upload
 *
 * @typedef {object} SyncRecord
 * @property {string} [serverId]
 * @property {Version} [base] The revision from which the local document derives.
 * @property {Version[]} [downloads] Received revisions, which RxDB may not have stored.
 * @property {string[]} [obsoleteRevs] The downloads that a check has replaced. RxDB may still try to store them.
 * @property {Upload[]} [uploads] Writes without a response.
 * @property {string[]} [mergedRevs] The former bases and conflicts of an unsent edit, whose content the conflict handler may have retained.
 * @property {Record<string, number>} [obsoleteRemovals] Those `_meta.purgedbRemovals` whose attachment another client had written at the last conflict.
 * @property {string[]} [omittedAttachments] The name hashes of the attachments that the document held in a former base, and that only the local form of `base` lacks.
 * @property {string} [conflictingRev] The winner of the last conflict, until the document shows that the conflict handler has merged it.
 * @property {number | null} [conflictingCreationId] The creation of this device at the last conflict.
 * @property {number} [storedCreationId] The last creation of this device that the server has stored.
 * @property {number} [storedPullId] The last `_meta.purgedbPull` that `base` reflects.
 * @property {'synced' | 'unknown'} [origin] Describes a document that is older than the records.
 * @property {boolean} [mayBeCreation] Whether an unsent write that is older than the records may have created the document again.
 * @property {{digest: string, localRev: string, isStanding?: boolean}} [denial] The last content that could not be uploaded.
 * @property {import('./rxdb-migrations').Observation} [observedDoc] The document at the last update of the record.
 * @property {import('./rxdb-migrations').Observation} [observedState] The same for its replication state.
 *
 * @typedef {object} Entry
 * @property {string} id
 * @property {any} doc The document of the collection, if any. It may be a tombstone.
 * @property {string | undefined} digest That of `doc`.
 * @property {string | undefined} bodyDigest That of its members, if it is a tombstone.
 * @property {Version['localAttachments']} localAttachments Those of `doc`.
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
const HELPER_CONTEXT = 'purgedb';
const STATE_STORAGE_PREFIX = 'rx-replication-meta-';
const RECORD_STORAGE_PREFIX = 'purgedb-records-';

/** @type {WeakMap<object, Map<string, Promise<any>>>} */
const recordStoragesByCollection = new WeakMap();

/** The last action of `runBetweenErasures`. @type {WeakMap<object, Promise<unknown>>} */
const lastActionsByCollection = new WeakMap();

class RxDbStore {
  /** @param {any} replication */
  constructor(replication) {
    this.replication = replication;
    this.collection = replication.collection;
    this.primaryPath = this.collection.schema.primaryPath;
    this.hasAttachments = Boolean(this.collection.schema.jsonSchema.attachments);
    this.documentStorage = this.collection.storageInstance.originalStorageInstance;
    this.pathname = new URL(replication.url, 'http://localhost').pathname;
    this.startTimeMs = now();
  }

  /** Returns the ids of all documents, replication states and records. @returns {Promise<string[]>} */
  async listIds() {
    const records = await listRows(await this.#getRecordStorage());
    const states = [await this.#useMetaStorage(listRows), ...await this.#useOtherStorages(STATE_STORAGE_PREFIX, listRows)].flat().filter(({ isCheckpoint }) => isCheckpoint === '0');
    const ids = new Set([...records, ...states].map(({ itemId }) => itemId));
    (await listRows(this.documentStorage)).forEach((doc) => ids.add(doc[this.primaryPath]));
    ids.delete(INITIALIZATION_ID);
    return [...ids];
  }

  /** @param {string[]} ids @returns {Promise<Entry[]>} */
  async loadEntries(ids) {
    return this.#readEntries(await this.#getRecordStorage(), ids);
  }

  /** Returns those of `ids` whose document exists, also as a tombstone. @param {string[]} ids */
  async selectStoredIds(ids) {
    if (ids.length === 0) return new Set();
    return new Set((await this.documentStorage.findDocumentsById(ids, true)).filter(({ _meta }) => _meta.lwt !== ERASED_WRITE_TIME_MS).map((doc) => doc[this.primaryPath]));
  }

  /** Returns the write time in the push checkpoint, if any. @returns {Promise<number | undefined>} */
  async loadPushTimeMs() {
    return (await this.#useMetaStorage((storage) => storage.findDocumentsById(['up|1'], false)))[0]?.checkpointData.lwt;
  }

  /** Returns the records of `ids` for the collection's other databases and partitions. @param {string[]} ids @returns {Promise<{id: string, record: SyncRecord}[]>} */
  async loadOtherRecords(ids) {
    const rows = await this.#useOtherStorages(RECORD_STORAGE_PREFIX, (storage) => storage.findDocumentsById(ids.map((id) => `${id}|1`), false));
    return rows.flat().map(({ itemId, checkpointData }) => ({ id: itemId, record: checkpointData }));
  }

  /** No document, state or record of the collection is erased while `runAction` runs. @template T @param {() => Promise<T>} runAction @returns {Promise<T>} */
  runBetweenErasures(runAction) {
    const { database, name } = this.collection;
    const result = (lastActionsByCollection.get(this.collection) ?? Promise.resolve()).then(() => runWithLock(`erasure/${database.name}/${name}`, 'exclusive', runAction));
    lastActionsByCollection.set(this.collection, result.catch(() => {}));
    return result;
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
    entries.forEach(recordObservations);
    const changed = entries.filter(({ record, stored }) => !deepEqual(copyJson(record), stored.record?.checkpointData ?? {}));
    const conflictIds = await this.#writeRows(storage, changed.map(({ id, stored, record }) => createMetaRow(id, '1', stored.record, { checkpointData: copyJson(record) })));
    return conflictIds.size === 0 ? entries : [...entries.filter(({ id }) => !conflictIds.has(id)), ...await this.updateRecords([...conflictIds], modifyRecord)];
  }

  /**
   * Replaces the document, the state and the base of each entry with its download, or erases them. No pull is stored meanwhile.
   * Returns the ids that changed since the entries were loaded, and those whose download fails the validation of the schema. Both stay as they are.
   *
   * @param {Entry[]} entries @param {Map<string, {state: any, version: Version}>} downloadsById The winners, read after `entries` were loaded.
   */
  async replaceDocuments(entries, downloadsById) {
    const recordStorage = await this.#getRecordStorage();
    const rows = entries.flatMap(({ id, stored: { doc: previous } }) => {
      const { state, version } = downloadsById.get(id) ?? {};
      const isLive = state && !state._deleted;
      const lwt = isLive ? now() : ERASED_WRITE_TIME_MS;
      // A crash may precede the write of the record.
      const purgedbPull = isLive ? { id: lwt, digest: version.digest } : null;
      const _meta = { ...previous?._meta, purgedbCreation: null, purgedbPull, purgedbRemovals: null, lwt };
      return isLive || previous ? { previous, document: { ...isLive ? state : previous, _deleted: !isLive, _attachments: isLive ? state._attachments : {}, _meta } } : [];
    });
    return this.runBetweenErasures(async () => {
      // No write fails for a document that was created since.
      const createdIds = await this.selectStoredIds(entries.filter(({ stored }) => !stored.doc).map(({ id }) => id));
      const invalidIds = new Set();
      const changedIds = new Set([...createdIds, ...await this.#writeRows(this.documentStorage, rows, HELPER_CONTEXT, invalidIds)]);
      const replaced = entries.filter(({ id }) => !changedIds.has(id) && !invalidIds.has(id));
      const changedStateIds = await this.#replaceStates(replaced, downloadsById);
      await this.#replaceRecords(recordStorage, replaced, downloadsById);
      await this.updateRecords(replaced.map(({ id }) => id).filter((id) => downloadsById.has(id)));
      return { changedIds: [...changedIds, ...changedStateIds], invalidIds: [...invalidIds].filter((id) => !changedIds.has(id)) };
    });
  }

  /** Removes RxDB's copies of the server's documents, so it takes those of `entries` for unsent. @param {Entry[]} entries */
  async removeStates(entries) {
    const rows = entries.flatMap(({ id, stored }) => createMetaDeletion(id, stored.meta));
    if (rows.length > 0) await this.runBetweenErasures(() => this.#writeStates(rows));
  }

  /** Gives the documents of `entries` a new local revision, which starts a push. A conflict means that they have one. @param {Entry[]} entries */
  async touchDocuments(entries) {
    await this.#writeRows(this.documentStorage, entries.map(({ doc }) => ({ previous: doc, document: { ...doc, _meta: { ...doc._meta, lwt: now() } } })), 'purgedb-touch');
    await this.updateRecords(entries.map(({ id }) => id));
  }

  /**
   * Removes `ids` from the states of the collection's other replications, such as one with a former identifier.
   *
   * @param {string[]} ids @param {(states: any[]) => Promise<any[]>} [selectStates] Returns the rows to remove.
   */
  async removeOtherStates(ids, selectStates = async (states) => states) {
    await this.#useOtherStorages(STATE_STORAGE_PREFIX, async (storage) => {
      for (let remainingIds = ids; remainingIds.length > 0;) {
        const states = await selectStates(await storage.findDocumentsById(remainingIds.map((id) => `${id}|0`), false));
        remainingIds = [...await this.#writeRows(storage, states.map((state) => createMetaDeletion(state.itemId, state)))];
      }
      await cleanUpStorage(storage);
    });
  }

  /** Removes the rows that `replaceDocuments` has erased. */
  async removeErasedRows() {
    const recordStorage = await this.#getRecordStorage();
    await this.#cleanUpStorages(recordStorage);
    await this.#useMetaStorage((storage) => this.#removeCheckpointId(storage));
    await this.#useOtherStorages(STATE_STORAGE_PREFIX, (storage) => this.#removeCheckpointId(storage));
    if (!this.collection.database.storage.name.includes('localstorage')) return;
    // That storage retains the documents of its last write until an instance closes.
    await (await this.#openStorage(this.collection.name, this.collection.schema.jsonSchema)).close();
    await (await this.#openStorage(await this.#getRecordStorageName())).close();
  }

  /** Returns a hash of what the collection stores of `state`. All tombstones are equal, because RxDB fills them with local fields. @param {any} state */
  async computeDigest(state) {
    if (state._deleted) return DELETED_DIGEST;
    const attachments = Object.entries(this.hasAttachments && state._attachments || {}).map(([name, { digest, type }]) => [name, [digest, type]]);
    return this.computeHash({ ...getBody(state), ...attachments.length > 0 && { _attachments: Object.fromEntries(attachments) } });
  }

  /** @param {any} state @returns {Promise<Pick<Version, 'digest' | 'bodyDigest' | 'localAttachments'>>} */
  async computeLocalDigests(state) {
    const attachments = Object.entries(this.hasAttachments && !state._deleted && state._attachments || {});
    return {
      digest: await this.computeDigest(state),
      bodyDigest: state._deleted ? await this.computeHash(getBody(state)) : undefined,
      localAttachments: await this.indexAttachmentDigests(attachments.map(([name, attachment]) => [name, describeAttachment(attachment)])),
    };
  }

  /** Returns the digests by the hash of their name, if there are any. @param {[string, string][]} digestsByName */
  async indexAttachmentDigests(digestsByName) {
    if (digestsByName.length === 0) return undefined;
    return Object.fromEntries(await Promise.all(digestsByName.map(async ([name, digest]) => [await this.hashAttachmentName(name), digest])));
  }

  /** The name of a removed attachment must not stay on the device. @param {string} name @returns {Promise<string>} */
  hashAttachmentName(name) {
    return this.collection.database.hashFunction(name);
  }

  /** Ignores the order of members. @param {object} json @returns {Promise<string>} */
  computeHash(json) {
    const sortMembers = (_, value) => (value?.constructor === Object ? Object.fromEntries(Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1))) : value);
    return this.collection.database.hashFunction(JSON.stringify(json, sortMembers));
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
      const [digests, assumedDigest] = await Promise.all([doc && this.computeLocalDigests(doc), assumedState && this.computeDigest(assumedState)]);
      const entry = { id, doc, ...digests, assumedState, assumedDigest, record, stored };
      acceptStoredDownload(entry);
      return entry;
    }));
  }

  /** Returns the ids whose state changed meanwhile. */
  async #replaceStates(entries, downloadsById) {
    const erasedIds = entries.map(({ id }) => id).filter((id) => !downloadsById.has(id));
    if (erasedIds.length > 0) {
      await this.removeOtherStates(erasedIds);
      await this.#removeOtherRecords(erasedIds);
    }
    return this.#writeStates(entries.flatMap(({ id, stored }) => {
      const state = downloadsById.get(id)?.state;
      const hasState = state && !state._deleted && this.replication.push;
      return hasState ? createMetaRow(id, '0', stored.meta, { docData: stripAttachmentsDataFromDocument(state) }) : createMetaDeletion(id, stored.meta);
    }));
  }

  /** The server of another record may not know the id. A record with a download stays, because no pull repeats that. @param {string[]} ids */
  async #removeOtherRecords(ids) {
    await this.#useOtherStorages(RECORD_STORAGE_PREFIX, async (storage) => {
      for (let remainingIds = ids; remainingIds.length > 0;) {
        const rows = (await storage.findDocumentsById(remainingIds.map((id) => `${id}|1`), false)).filter(({ checkpointData }) => !checkpointData.downloads);
        remainingIds = [...await this.#writeRows(storage, rows.map((row) => createMetaRow(row.itemId, '1', row, { _deleted: true })))];
      }
      await cleanUpStorage(storage);
    });
  }

  /**
   * The downloads of `entries` precede the winners, and are obsolete. A later one stays, because no pull repeats it.
   * Nothing else outlives an erased document, whatever a push has added, or it would describe the next one with that id.
   */
  async #replaceRecords(recordStorage, entries, downloadsById) {
    const entriesById = new Map(entries.map((entry) => [entry.id, entry]));
    for (let ids = [...entriesById.keys()]; ids.length > 0;) {
      const rows = await recordStorage.findDocumentsById(ids.map((id) => `${id}|1`), false);
      ids = [...await this.#writeRows(recordStorage, rows.map((row) => {
        const [{ base, downloads = [] }, version] = [entriesById.get(row.itemId).record, downloadsById.get(row.itemId)?.version];
        const obsoleteRevs = [...base ? [base] : [], ...downloads].map(({ rev }) => rev).filter((rev) => rev !== version?.rev);
        const laterDownloads = row.checkpointData.downloads?.filter(({ rev }) => rev !== version?.rev && !obsoleteRevs.includes(rev)) ?? [];
        if (!version && laterDownloads.length === 0) return createMetaRow(row.itemId, '1', row, { _deleted: true });
        const record = version ? copyJson(row.checkpointData) : { serverId: row.checkpointData.serverId };
        if (version) setBase(record, version);
        return createMetaRow(row.itemId, '1', row, { checkpointData: copyJson({ ...record, obsoleteRevs, obsoleteRemovals: undefined, observedDoc: undefined, observedState: undefined, downloads: laterDownloads.length > 0 ? laterDownloads : undefined }) });
      }))];
    }
  }

  /** Runs between erasures. RxDB must not see a deleted state, because its next state would be deleted too. Returns the ids that changed meanwhile. */
  async #writeStates(rows) {
    if (rows.length === 0) return new Set();
    return this.#useMetaStorage((storage) => this.#writeRows(storage, rows).finally(() => cleanUpStorage(storage)));
  }

  /** A replication without the helper writes the id of a document into its push checkpoint. */
  async #removeCheckpointId(storage) {
    const [previous] = await storage.findDocumentsById(['up|1'], false);
    if (previous?.checkpointData.id) await this.#writeRows(storage, [createMetaRow('up', '1', previous, { checkpointData: { ...previous.checkpointData, id: '' } })]);
  }

  async #cleanUpStorages(recordStorage) {
    await this.#useMetaStorage(cleanUpStorage);
    await cleanUpStorage(recordStorage);
    // A running edit must get 409 from the tombstone. Without that row, it would be stored.
    await Promise.allSettled(this.collection.storageInstance.pendingWrites ?? []);
    await cleanUpStorage(this.documentStorage, () => Date.now() - CLEANUP_LIMIT_MS);
  }

  /**
   * Returns the ids of the `rows` whose `previous` is outdated.
   *
   * @param {Set<string>} [invalidIds] Gets the ids of the live documents that the schema refuses. @returns {Promise<Set<string>>}
   */
  async #writeRows(storage, rows, context = HELPER_CONTEXT, invalidIds) {
    if (rows.length === 0) return new Set();
    const writes = rows.map(({ previous, document }) => ({ previous, document: { ...document, _rev: createRevision(this.collection.database.token, previous) } }));
    const { error: errors } = await storage.bulkWrite(writes, context);
    const isInvalid = ({ status, writeRow }) => Boolean(invalidIds) && status === 422 && !writeRow.document._deleted;
    const failure = errors.find((error) => error.status !== 409 && !isInvalid(error));
    if (failure) throw new Error(`RxDB failed to write to ${storage.collectionName} with status ${failure.status}.`, { cause: failure });
    const path = storage === this.documentStorage ? this.primaryPath : 'itemId';
    errors.filter(isInvalid).forEach(({ writeRow }) => invalidIds.add(writeRow.document[path]));
    return new Set(errors.filter(({ status }) => status === 409).map(({ writeRow }) => writeRow.document[path]));
  }

  /** Opens RxDB's replication state separately, because a replication closes its own instance when it ends. */
  async #useMetaStorage(useStorage) {
    return this.#useStorage((await this.replication.metaInfoPromise).collectionName, useStorage);
  }

  /** Returns the result of `useStorage` for each storage of another replication whose name has `prefix`. */
  async #useOtherStorages(prefix, useStorage) {
    const ownNames = [(await this.replication.metaInfoPromise).collectionName, await this.#getRecordStorageName()];
    const { name, schema, database } = this.collection;
    const { data } = (await getAllCollectionDocuments(database.internalStore)).find((doc) => doc.data.name === name && doc.data.version === schema.version);
    const results = [];
    for (const { collectionName } of data.connectedStorages) {
      if (collectionName.startsWith(prefix) && !ownNames.includes(collectionName)) results.push(await this.#useStorage(collectionName, useStorage));
    }
    return results;
  }

  async #useStorage(collectionName, useStorage) {
    const storage = await this.#openStorage(collectionName);
    try {
      return await useStorage(storage);
    } finally {
      await storage.close();
    }
  }

  async #openStorage(collectionName, documentSchema) {
    const { storage, name: databaseName, token: databaseInstanceToken, multiInstance, password } = this.collection.database;
    const schema = documentSchema ?? (await this.replication.metaInfoPromise).schema;
    return storage.createStorageInstance({ databaseName, collectionName, databaseInstanceToken, multiInstance, password, schema, options: {}, devMode: false });
  }

  /** All replications of a collection with one database or partition share the records, whatever their identifier or host. */
  #getRecordStorage() {
    const storages = getFromMapOrCreate(recordStoragesByCollection, this.collection, () => new Map());
    return getFromMapOrCreate(storages, this.pathname, () => this.#openRecordStorage().catch((error) => {
      storages.delete(this.pathname);
      throw error;
    }));
  }

  async #getRecordStorageName() {
    return RECORD_STORAGE_PREFIX + await this.collection.database.hashFunction(this.collection.name + this.pathname);
  }

  /** The records have the form of checkpoints, so RxDB migrates and removes them with the collection. */
  async #openRecordStorage() {
    await waitForMigration(this.collection);
    const name = await this.#getRecordStorageName();
    const storage = await this.#openStorage(name);
    this.collection.onClose.push(() => storage.close());
    await addConnectedStorageToCollection(this.collection, name, (await this.replication.metaInfoPromise).schema);
    const docs = await listRows(this.documentStorage);
    const readEntries = (selectedDocs) => this.#readEntries(storage, selectedDocs.map((doc) => doc[this.primaryPath]));
    // A crash may have interrupted an erasure, whose record must not describe a later document with that id.
    const erasedDocs = docs.filter(({ _meta }) => _meta.lwt === ERASED_WRITE_TIME_MS);
    if (erasedDocs.length > 0) {
      await this.runBetweenErasures(async () => {
        const entries = (await readEntries(erasedDocs)).filter(({ doc }) => !doc);
        await this.#replaceStates(entries, new Map());
        // Any download may have followed the erasure, so the next check decides.
        await this.#replaceRecords(storage, entries.map(({ id }) => ({ id, record: {} })), new Map());
      });
    }
    await this.#cleanUpStorages(storage);
    if (this.collection.schema.version > 0) await this.runBetweenErasures(() => this.#migrateRecords(storage));
    if ((await storage.findDocumentsById([`${INITIALIZATION_ID}|1`], false)).length === 0) {
      const entries = (await readEntries(docs)).filter((entry) => entry.doc?._meta.lwt < this.startTimeMs);
      const createRecord = (entry) => ({ origin: isSynced(entry) || !this.replication.push ? 'synced' : 'unknown', ...mayBeCreatedAgain(entry) && { mayBeCreation: true } });
      await this.#writeRows(storage, entries.map((entry) => createMetaRow(entry.id, '1', undefined, { checkpointData: createRecord(entry) })));
      await this.#writeRows(storage, [createMetaRow(INITIALIZATION_ID, '1', undefined, { checkpointData: { schemaVersion: this.collection.schema.version } })]);
    }
    return storage;
  }

  /** Adapts the records to a schema migration. A repetition after a crash changes none twice. */
  async #migrateRecords(storage) {
    const schemaVersion = this.collection.schema.version;
    const [initialization] = await storage.findDocumentsById([`${INITIALIZATION_ID}|1`], false);
    if (!initialization || initialization.checkpointData.schemaVersion === schemaVersion) return;
    const ids = (await listRows(storage)).map(({ itemId }) => itemId).filter((id) => id !== INITIALIZATION_ID);
    const otherStates = await this.#useOtherStorages(STATE_STORAGE_PREFIX, listRows);
    const otherStateIds = new Set(otherStates.flat().filter(({ isCheckpoint, _deleted }) => isCheckpoint === '0' && !_deleted).map(({ itemId }) => itemId));
    await this.#writeRows(storage, (await this.#readEntries(storage, ids)).map((entry) => {
      const { id, doc, assumedState, record, stored } = entry;
      // A strategy that returns null drops the document and its states. The application may have created another one since.
      const hasLiveBase = record.base && record.base.serverDigest !== DELETED_DIGEST;
      const isDropped = hasLiveBase && !assumedState && !otherStateIds.has(id) && (!doc || followsMigration(entry, this.startTimeMs));
      if (isDropped && !doc) return createMetaRow(id, '1', stored.record, { _deleted: true });
      if (isDropped) Object.assign(record, { base: undefined, mergedRevs: undefined });
      migrateDigests(entry);
      recordObservations(entry);
      return createMetaRow(id, '1', stored.record, { checkpointData: copyJson(record) });
    }));
    await cleanUpStorage(storage);
    await this.#writeRows(storage, [createMetaRow(INITIALIZATION_ID, '1', initialization, { checkpointData: { schemaVersion } })]);
  }
}

/** Returns whether `rev` is `version` or one of its ancestors, or undefined if these end above `rev`. @param {Version} version @param {string} rev */
function descendsFrom(version, rev) {
  const [{ start, ids: [hash] }, leaf] = [parseRevision(rev), parseRevision(version.rev)];
  const hashes = [...leaf.ids, ...version.ancestors];
  const index = leaf.start - start;
  return index < hashes.length ? hashes[index] === hash : undefined;
}

/** Returns whether `rev` is an ancestor of `version`. @param {Version | undefined} version @param {string} rev */
function supersedesRevision(version, rev) {
  return Boolean(version && version.rev !== rev && descendsFrom(version, rev));
}

/** Records that the local document derives from `version`, which supersedes the earlier downloads and all uploads. @param {SyncRecord} record @param {Version} version */
function setBase(record, version) {
  const versionIndex = record.downloads?.indexOf(version);
  // The pull of a descendant may precede the response to an upload.
  const laterDownloads = record.downloads?.filter((download, index) => (versionIndex < 0 ? supersedesRevision(download, version.rev) : index > versionIndex));
  const { uploads, omittedAttachments } = record.base?.rev === version.rev ? record : {};
  Object.assign(record, { base: version, downloads: laterDownloads?.length > 0 ? laterDownloads : undefined, uploads, omittedAttachments, origin: undefined });
  record.storedCreationId = version.creationId ?? record.storedCreationId;
}

/** Makes the latest download whose content RxDB holds, or held before an edit, the base. @param {Entry} entry */
function acceptStoredDownload({ doc, digest, assumedDigest, record }) {
  const pull = record.serverId && doc?._meta.purgedbPull;
  const pulledDigest = pull && pull.id !== record.storedPullId ? pull.digest : undefined;
  const digests = [digest, assumedDigest, pulledDigest];
  if (pull) record.storedPullId = pull.id;
  // A replication may end after the merge, and before the state that makes its winner the base.
  if (pulledDigest && record.conflictingRev) Object.assign(record, { mergedRevs: [...new Set([...record.mergedRevs ?? [], record.conflictingRev])], conflictingRev: undefined });
  const download = record.downloads?.findLast((version) => digests.includes(version.digest));
  if (download) {
    // A document that the download has replaced holds only its attachments.
    const omittedHashes = download.digest === pulledDigest ? [] : listOmittedAttachments(record, download);
    setBase(record, download);
    record.omittedAttachments = omittedHashes.length > 0 ? omittedHashes : undefined;
  }
  if (!doc || digest !== record.base?.digest) return;
  Object.assign(record, { mergedRevs: undefined, mayBeCreation: undefined });
  // RxDB writes no pulled document that equals the local one.
  if (!doc._deleted) record.storedCreationId = doc._meta.purgedbCreation ?? undefined;
}

/** Returns the name hashes of the held attachments that `download` retains, and its local form lacks. @param {SyncRecord} record @param {Version} download */
function listOmittedAttachments(record, { localAttachments, serverAttachments = {} }) {
  const isRetained = (nameHash) => holdsAttachment(record, nameHash) && record.base.serverAttachments?.[nameHash] === serverAttachments[nameHash];
  return Object.keys(serverAttachments).filter((nameHash) => !localAttachments?.[nameHash] && isRetained(nameHash));
}

/** Returns whether the device has held the attachment of its base with `nameHash`. @param {SyncRecord} record @param {string} nameHash */
function holdsAttachment({ base, omittedAttachments = [] }, nameHash) {
  return Boolean(base && (base.localAttachments?.[nameHash] || omittedAttachments.includes(nameHash)));
}

/** @param {{digest: string, type: string}} attachment */
function describeAttachment({ digest, type }) {
  return `${digest} ${type}`;
}

/** Returns whether the upload retains the winner's attachments. A creation drops those of the document that the device has deleted, but none after a conflict. @param {Entry} entry */
function inheritsAttachments(entry) {
  const { conflictingCreationId = null } = entry.record;
  return !isUnsentCreation(entry) || entry.doc._meta.purgedbCreation === conflictingCreationId;
}

/** Returns whether the local tombstone may have other members than its base. @param {Entry} entry */
function hasOtherTombstone({ bodyDigest, record: { base } }) {
  return Boolean(base?.isEmpty || (bodyDigest && base?.digest === DELETED_DIGEST && bodyDigest !== base.bodyDigest));
}

/** Returns whether the document derives from a creation that the server is not known to have stored. @param {Entry} entry */
function isUnsentCreation({ doc, record }) {
  const creationId = doc?._meta.purgedbCreation;
  // A document from before the helper has no such member.
  return creationId === undefined ? record.base?.digest === DELETED_DIGEST && doc?._deleted === false : creationId !== null && creationId !== record.storedCreationId;
}

/** Returns whether the document was created after a migration whose records are not adapted yet. @param {Entry} entry @param {number} startTimeMs That of the helper. */
function followsMigration({ doc, record }, startTimeMs) {
  const creationId = doc._meta.purgedbCreation;
  if (creationId !== undefined) return creationId > startTimeMs;
  // Without the helper, a creation discards that member. Over a tombstone, it has at least the third local revision.
  return (record.storedPullId ?? record.storedCreationId) !== undefined && getHeightOfRevision(doc._rev) < 3;
}

/** Returns whether a document from before the helper may be a creation over its replication state, instead of an edit. @param {Entry} entry */
function mayBeCreatedAgain({ doc, digest, assumedDigest }) {
  if (assumedDigest === undefined || assumedDigest === digest) return false;
  // A creation discards `_meta.o`, and has at least the third local revision after a deletion.
  return assumedDigest === DELETED_DIGEST || (!doc._meta.o && getHeightOfRevision(doc._rev) !== 2);
}

/** Returns whether the replication state of `entry` precedes the upload `version`, as after a lost response. @param {Entry} entry @param {Version | Upload | undefined} version */
function precedesUpload({ assumedDigest }, version) {
  return assumedDigest !== undefined && assumedDigest === version?.formerDigest && assumedDigest !== version.digest;
}

/** Returns whether the replication state of `entry` differs from the base of its document, as when a replication ends between both writes. @param {Entry} entry */
function precedesBase(entry) {
  const { doc, digest, assumedDigest, record: { base } } = entry;
  const holdsBase = Boolean(base) && [digest, doc?._meta.purgedbPull?.digest].includes(base.digest);
  return precedesUpload(entry, base) || (holdsBase && assumedDigest !== undefined && assumedDigest !== base.digest);
}

/** Returns whether an edit has reverted the document to a replication state that precedes an upload. RxDB would take it for synced. @param {Entry} entry */
function hasOutdatedState(entry) {
  return entry.digest === entry.assumedDigest && [entry.record.base, ...entry.record.uploads ?? []].some((version) => precedesUpload(entry, version));
}

/** Returns whether the server has held the document. RxDB sets `_meta.o` in a pulled update. @param {Entry} entry */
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

module.exports = { DELETED_DIGEST, HELPER_CONTEXT, RxDbStore, acceptStoredDownload, descendsFrom, describeAttachment, getBody, hasOtherTombstone, hasOutdatedState, holdsAttachment, inheritsAttachments, isSynced, isUnsentCreation, precedesBase, setBase, supersedesRevision };
