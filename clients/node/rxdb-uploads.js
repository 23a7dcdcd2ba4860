'use strict';

// The push handler of an RxDB replication. RxDB's own sends the edit of a purged document as a creation,
// repeats a refused write without end, and takes its own write for a conflict after a lost response.

const { couchDBDocToRxDocData, couchSwapPrimaryToId } = require('rxdb/plugins/replication-couchdb');
const { reportDenial, retryChangedDocuments } = require('./purge-checks');
const { isolateInvalidItems, postJson } = require('./purge-diff');
const { findAttachmentChanges, findObsoleteRemovals, mergeAttachments } = require('./rxdb-attachments');
const { UNKNOWN_PURGE_STATE, WITHHELD_REASON, decideActions, findCreationToken, recordDenial } = require('./rxdb-decisions');
const { addDownload, computeServerDigests, fetchWinners, isEmptyTombstone, listAncestors, parseDownload, recordDownloads } = require('./rxdb-downloads');
const { createResend, hasLostBase } = require('./rxdb-resends');
const { acceptStoredDownload, descendsFrom, inheritsAttachments, setBase, supersedesRevision } = require('./rxdb-store');

/**
 * @typedef {import('./rxdb-decisions').Decision} Decision
 * @typedef {{newDocumentState: any, assumedMasterState?: any}} PushRow The states have passed the push modifier.
 * @typedef {Decision & {pushRow: PushRow, winner?: any, loadedOrigin: string}} Write
 * @typedef {Write & {serverDoc: any, removesAttachments: boolean, creationToken?: string, version: Omit<import('./rxdb-store').Version, 'rev' | 'ancestors'>}} EncodedWrite
 */

/** The errors of a row of `_bulk_docs` that a repetition cannot cure. */
const PERMANENT_ERRORS = new Set([
  'attachment_too_large', 'bad_request', 'compilation_error', 'doc_validation', 'document_too_large', 'forbidden', 'illegal_docid', 'illegal_partition',
  'invalid_design_doc', 'missing_stub', 'script_error', 'too_large', 'unauthorized',
]);

const INCOMPLETE_REASON = 'The server has lost the revision, and the device lacks attachments or members of it. An edit uploads the local content.';

/** As RxDB, an upload has no timeout and the default credentials. @type {RequestInit} */
const UPLOAD_INIT = {};

class RxDbUploader {
  /** The documents that RxDB is pushing, by their id on the server. @type {Map<string, any>} */
  #localStates = new Map();

  /** The documents that the server has not stored, although RxDB gets no conflict for them. @type {Set<string>} */
  #unsentIds = new Set();

  /** The winners that RxDB has not resolved yet. @type {Map<string, {version: import('./rxdb-store').Version, formerBaseRev?: string}>} */
  #conflictsById = new Map();

  /** @param {import('./rxdb-store').RxDbStore} store @param {import('./purge-checks').Options} options @param {() => void} requestCheck */
  constructor(store, options, requestCheck) {
    Object.assign(this, { store, options, requestCheck });
  }

  /** Intercepts the rows of the running replication before its modifier, and its writes of server states. @param {any} internalState */
  attachTo({ input: { replicationHandler, metaInstance } }) {
    const { primaryPath, replication } = this.store;
    const { masterWrite } = replicationHandler;
    replicationHandler.masterWrite = async (rows) => {
      const toServerId = async (state) => (await replication.push.modifier?.(structuredClone(state)) ?? state)[primaryPath];
      // RxDB reports a failure of the modifier when it calls it.
      const serverIds = await Promise.all(rows.map(({ newDocumentState }) => toServerId(newDocumentState).catch(() => undefined)));
      // The modifier may change its argument.
      serverIds.forEach((serverId, index) => this.#localStates.set(serverId, structuredClone(rows[index].newDocumentState)));
      return masterWrite(rows).finally(() => serverIds.forEach((serverId) => this.#localStates.delete(serverId)));
    };
    const writeStates = metaInstance.bulkWrite.bind(metaInstance);
    metaInstance.bulkWrite = async (rows, context) => {
      const sentRows = context === 'replication-up-write-meta' ? rows.filter(({ document }) => !this.#unsentIds.delete(document.itemId)) : rows;
      const response = sentRows.length > 0 ? await writeStates(sentRows, context) : { error: [] };
      // Only this state shows that RxDB has resolved a conflict, and `replication.remove()` deletes it.
      if (context === 'replication-up-write-conflict-meta') await this.#recordResolutions(rows.map(({ document }) => document));
      return response;
    };
  }

  /**
   * Makes the winner of each conflict the base. A digest alone does not identify it: RxDB has called the pull modifier again,
   * and a later revision may equal the former state.
   *
   * @param {{itemId: string, docData: any}[]} states
   */
  async #recordResolutions(states) {
    const resolutionsById = new Map(await Promise.all(states.map(async ({ itemId, docData }) => (
      [itemId, { ...this.#conflictsById.get(itemId), digests: await this.store.computeLocalDigests(docData) }]))));
    states.forEach(({ itemId }) => this.#conflictsById.delete(itemId));
    await this.store.updateRecords([...resolutionsById.keys()], ({ id, assumedDigest, record }) => {
      const { version, formerBaseRev, digests } = resolutionsById.get(id);
      const { base, downloads = [] } = record;
      // A check or a pull may have replaced the state since.
      if (!version || assumedDigest !== digests.digest || (base?.rev === version.rev && base.digest === digests.digest)) return;
      const index = downloads.findIndex(({ rev }) => rev === version.rev);
      const laterBases = index < 0 && base && ![formerBaseRev, version.rev].includes(base.rev) ? [base] : [];
      record.downloads = [{ ...version, ...digests }, ...laterBases, ...downloads.slice(index + 1)];
    });
  }

  /** Returns the server's documents that conflict with `pushRows`. @param {PushRow[]} pushRows */
  async pushRows(pushRows) {
    const rowsById = new Map(pushRows.map((pushRow) => [this.#getLocalState(pushRow)[this.store.primaryPath], pushRow]));
    rowsById.forEach((_, id) => this.#unsentIds.add(id));
    const conflicts = [];
    await retryChangedDocuments([...rowsById.keys()], async (ids) => {
      const writes = await this.#prepareWrites(ids, rowsById);
      const conflicting = writes.filter((write) => this.#isConflict(write));
      const downloads = await Promise.all(conflicting.map(({ winner }) => parseDownload(this.store, winner)));
      await recordDownloads(this.store, downloads);
      conflicting.forEach(({ entry: { id, record } }, index) => this.#conflictsById.set(id, { version: downloads[index].version, formerBaseRev: record.base?.rev }));
      const removalsByWrite = await Promise.all(conflicting.map(async (write) => [write, await findObsoleteRemovals(this.store, write)]));
      await this.#updateRecords(removalsByWrite, (record, { entry: { doc, record: { base } }, winner }, obsoleteRemovals) => {
        Object.assign(record, { obsoleteRemovals, conflictingRev: winner._rev, conflictingCreationId: doc._meta.purgedbCreation });
        if (base) record.mergedRevs = [...new Set([...record.mergedRevs ?? [], base.rev])];
      });
      conflicts.push(...conflicting.map((write) => this.#getServerState(write)));
      const encoded = await Promise.all(writes.filter((write) => !conflicting.includes(write)).map((write) => this.#encodeWrite(write)));
      this.#reportIncompleteWrites(encoded.filter(({ serverDoc }) => !serverDoc));
      const sendable = encoded.filter(({ serverDoc }) => serverDoc);
      const denyInvalidWrite = async (write, error) => this.#denyWrites([[write, { reason: error.message }]]).then(() => []);
      const sendGroup = (group) => (group.length === 0 ? [] : isolateInvalidItems(group, (batch) => this.#sendWrites(batch), denyInvalidWrite));
      return [...await sendGroup(sendable.filter(isResend)), ...await sendGroup(sendable.filter((write) => !isResend(write)))];
    });
    return conflicts;
  }

  /** @param {PushRow} pushRow */
  #getLocalState({ newDocumentState }) {
    return this.#localStates.get(newDocumentState[this.store.primaryPath]) ?? newDocumentState;
  }

  /** Returns the writes that no purge affects. @param {string[]} ids @param {Map<string, PushRow>} rowsById @returns {Promise<Write[]>} */
  async #prepareWrites(ids, rowsById) {
    const { store } = this;
    // RxDB repeats its rows after a failure. A document that has changed since gets another push, and an erased one none.
    const digests = await Promise.all(ids.map((id) => store.computeDigest(this.#getLocalState(rowsById.get(id)))));
    const loadEntries = async () => (await store.loadEntries(ids)).filter(({ digest }, index) => digest === digests[index]);
    const entries = await loadEntries();
    const getServerId = ({ id }) => rowsById.get(id).newDocumentState[store.primaryPath];
    const refusalsById = new Map();
    const winners = new Map((await fetchWinners(store.replication, entries.map(getServerId), UPLOAD_INIT, refusalsById)).map((winner) => [winner._id, winner]));
    // Another replication may have recorded and sent an upload meanwhile, which would count as a conflict.
    const originsById = new Map(entries.map((entry) => [entry.id, describeOrigin(entry)]));
    if ((await loadEntries()).some((entry) => describeOrigin(entry) !== originsById.get(entry.id))) return this.#prepareWrites(ids, rowsById);
    for (const entry of entries) {
      entry.record.serverId = getServerId(entry);
      if (winners.has(entry.record.serverId)) addDownload(entry.record, await parseDownload(store, winners.get(entry.record.serverId)));
      acceptStoredDownload(entry);
    }
    // This follows the read of the winners, so it includes each purge that removed one.
    const writes = (await decideActions(store, this.options, entries))
      .map((decision) => ({ ...decision, pushRow: rowsById.get(decision.entry.id), winner: winners.get(decision.serverId), loadedOrigin: originsById.get(decision.entry.id) }));
    if (writes.some(({ action }) => action === 'remove')) this.requestCheck();
    await this.#denyWrites(writes.filter(({ action }) => action === 'withhold').map((write) => [write, { reason: WITHHELD_REASON }]));
    const kept = writes.filter(({ action }) => action === 'keep');
    await this.#denyWrites(kept.filter(({ serverId }) => refusalsById.has(serverId)).map((write) => [write, refusalsById.get(write.serverId)]));
    return kept.filter(({ serverId }) => !refusalsById.has(serverId));
  }

  /** @param {Write} write */
  #isConflict(write) {
    const { entry, winner, pushRow: { assumedMasterState } } = write;
    const { base } = entry.record;
    // After a restore, the winner may precede the local revision.
    if (!winner || (base && descendsFrom(base, winner._rev))) return false;
    return !assumedMasterState || !this.store.collection.conflictHandler.isEqual(this.#getServerState(write), assumedMasterState, 'couchdb-push-1');
  }

  /** An empty tombstone gets the local fields, which the schema may require. @param {Write} write */
  #getServerState({ winner: { _revisions, ...winner }, pushRow }) {
    const state = couchDBDocToRxDocData(this.store.primaryPath, winner);
    return isEmptyTombstone(winner) ? { ...pushRow.newDocumentState, ...pushRow.assumedMasterState, ...state } : state;
  }

  /** The result has no `serverDoc` if the device cannot rebuild a lost revision. @param {Write} write @returns {Promise<EncodedWrite>} */
  async #encodeWrite(write) {
    const { entry, winner, pushRow } = write;
    const { newDocumentState } = pushRow;
    const serverAttachments = winner && !winner._deleted && !newDocumentState._deleted && inheritsAttachments(entry) ? winner._attachments : undefined;
    const attachmentChanges = await findAttachmentChanges(this.store, write, serverAttachments, hasLostBase(write));
    const _attachments = mergeAttachments(serverAttachments, attachmentChanges);
    const update = couchSwapPrimaryToId(this.store.primaryPath, {
      ...newDocumentState, _rev: winner?._deleted ? undefined : winner?._rev, _attachments: Object.keys(_attachments).length > 0 ? _attachments : undefined,
    });
    const serverDoc = hasLostBase(write) ? await createResend(this.store, write, update, attachmentChanges) : update;
    const { digest, bodyDigest, localAttachments } = entry;
    const origin = { formerDigest: entry.assumedDigest, creationId: entry.doc._meta.purgedbCreation };
    const removesAttachments = Object.keys(serverAttachments ?? {}).some((name) => !Object.hasOwn(_attachments, name));
    const creationToken = serverDoc && isCreation({ serverDoc }) ? findCreationToken(entry) ?? createToken() : undefined;
    return { ...write, serverDoc, removesAttachments, creationToken, version: serverDoc && { digest, bodyDigest, localAttachments, ...await computeServerDigests(this.store, serverDoc), ...origin } };
  }

  /** Returns the ids whose winner or record has changed. @param {EncodedWrite[]} writes Either all or none are resends. */
  async #sendWrites(writes) {
    const isBase = ({ entry: { digest, record: { base } }, winner, removesAttachments }) => digest === base?.digest && !removesAttachments && descendsFrom(base, winner._rev);
    const isStored = (write) => write.winner && !hasLostBase(write) && (write.winner._deleted ? write.entry.doc._deleted : isBase(write));
    const unstored = writes.filter((write) => !isStored(write));
    const outdatedIds = await this.#recordUploads(unstored);
    const sent = unstored.filter(({ entry }) => !outdatedIds.has(entry.id));
    const rows = sent.length > 0 ? await this.#postWrites(sent) : [];
    const results = [...sent.map((write, index) => [write, rows[index]]), ...writes.filter(isStored).map((write) => [write, { ok: true, rev: write.winner._rev }])];

    const stored = results.filter(([, row]) => row.ok);
    await this.#updateRecords(await Promise.all(stored.map(async ([write, { rev }]) => [write, await this.#describeVersion(write, rev)])), (record, { serverId }, version) => {
      // The successor of a canceled replication may have sent a later edit.
      if (supersedesRevision(record.base, version.rev)) return;
      const uploadIndex = record.uploads?.findIndex(({ digest }) => digest === version.digest) ?? -1;
      const laterUploads = uploadIndex >= 0 || record.base?.rev === version.rev ? record.uploads?.slice(uploadIndex + 1) : undefined;
      setBase(record, version);
      Object.assign(record, { serverId, uploads: this.store.replication.isStopped() && laterUploads?.length > 0 ? laterUploads : undefined, mergedRevs: undefined, conflictingRev: undefined, denial: undefined });
    });
    stored.forEach(([{ entry }]) => this.#unsentIds.delete(entry.id));
    const conflicting = results.filter(([, row]) => row.error === 'conflict');
    const denied = results.filter(([, row]) => PERMANENT_ERRORS.has(row.error));
    // A creation may conflict with its own repetition, or with the purge of that, so its record stays.
    await this.#forgetUploads([...conflicting.filter(([write]) => !isCreation(write)), ...denied].map(([write]) => write));
    await this.#denyWrites(denied);
    const [, failure] = results.find((result) => ![stored, conflicting, denied].some((group) => group.includes(result))) ?? [];
    if (failure) throw new Error(`POST _bulk_docs returned the error ${failure.error}: ${failure.reason}`);
    return [...outdatedIds, ...conflicting.map(([{ entry }]) => entry.id)];
  }

  /** @param {EncodedWrite} write @param {string} rev Its revision on the server. */
  async #describeVersion({ serverDoc, version, winner }, rev) {
    if (rev === winner?._rev) return { ...version, ...await computeServerDigests(this.store, winner), rev, ancestors: listAncestors(winner._revisions.ids.slice(1)), isEmpty: winner._deleted };
    return { ...version, rev, ancestors: listAncestors(isResend({ serverDoc }) ? serverDoc._revisions.ids.slice(1) : winner?._revisions.ids), isEmpty: isResend({ serverDoc }) && isEmptyTombstone(serverDoc) };
  }

  /**
   * Records `writes` before they are sent, because the response may be lost. Omits and returns the ids that another replication
   * has uploaded, or a check has removed, since their decision. That decision may precede a purge.
   *
   * @param {EncodedWrite[]} writes
   */
  async #recordUploads(writes) {
    const outdatedIds = new Set();
    if (writes.length === 0) return outdatedIds;
    // A successor may have read the records already, and would take the write for a conflict.
    if (this.store.replication.isStopped()) throw new Error('The replication is canceled.');
    const writesById = new Map(writes.map((write) => [write.entry.id, write]));
    await this.store.updateRecords([...writesById.keys()], (storedEntry) => {
      const { id, doc, record } = storedEntry;
      const { entry, serverId, row, version, creationToken, loadedOrigin } = writesById.get(id);
      if (!doc || ![loadedOrigin, describeOrigin(entry)].includes(describeOrigin(storedEntry))) return void outdatedIds.add(id);
      outdatedIds.delete(id);
      // A record without `serverId` may have been erased since it was loaded.
      if (entry.record.base && record.serverId && !supersedesRevision(record.base, entry.record.base.rev)) {
        setBase(record, entry.record.base);
        record.omittedAttachments = entry.record.omittedAttachments;
      }
      const upload = { ...version, purgeState: row.purge_state, creationToken };
      Object.assign(record, { serverId, uploads: [...record.uploads?.filter(({ digest }) => digest !== entry.digest) ?? [], upload] });
    });
    return outdatedIds;
  }

  /** @param {EncodedWrite[]} writes */
  async #postWrites(writes) {
    const { store } = this;
    const docs = writes.map(({ serverDoc }) => serverDoc);
    try {
      if (!isResend(writes[0])) return await this.#postUpdates(writes);
      const errors = await postJson(store.replication, '_bulk_docs', { docs, new_edits: false }, UPLOAD_INIT);
      return docs.map(({ _id, _rev }) => errors.find(({ id, error }) => id === _id && error) ?? { ok: true, rev: _rev });
    } catch (error) {
      if (error.status < 500) await this.#forgetUploads(writes);
      // RxDB repeats the request until the user may write again.
      if (error.status === 403) await this.#denyWrites(writes.map((write) => [write, { reason: error.message }]));
      throw error;
    }
  }

  /**
   * A delayed creation must not follow the purge of its repetition, so it names the purge state of its decision.
   * Its token lets a check prove the purge of a creation whose response was lost.
   *
   * @param {EncodedWrite[]} writes @param {string[]} [omittedNames] The members that a node has refused.
   */
  async #postUpdates(writes, omittedNames = []) {
    const addMembers = ({ serverDoc, row, creationToken }) => {
      if (!isCreation({ serverDoc }) || row.purge_state === UNKNOWN_PURGE_STATE) return serverDoc;
      const members = Object.entries({ _if_purge_state: row.purge_state, _creation_token: creationToken });
      return { ...serverDoc, ...Object.fromEntries(members.filter(([name]) => !omittedNames.includes(name))) };
    };
    try {
      return await postJson(this.store.replication, '_bulk_docs', { docs: writes.map(addMembers) }, UPLOAD_INIT);
    } catch (error) {
      // A node of an earlier release stores nothing of such a request. The next one may reach a later node.
      const [, name] = /Bad special document member: (_if_purge_state|_creation_token)/.exec(error.message) ?? [];
      if (error.status !== 400 || !name || omittedNames.includes(name)) throw error;
      return this.#postUpdates(writes, [...omittedNames, name]);
    }
  }

  /** Restores the uploads that preceded `writes`, which the server has not stored. @param {Write[]} writes */
  #forgetUploads(writes) {
    return this.#updateRecords(writes.map((write) => [write]), (record, { entry: { digest, record: { uploads: formerUploads = [] } } }) => {
      // Another replication may have added its own since.
      const otherUploads = record.uploads?.filter((upload) => upload.digest !== digest && !formerUploads.some((former) => former.digest === upload.digest)) ?? [];
      record.uploads = formerUploads.length + otherUploads.length > 0 ? [...formerUploads, ...otherUploads] : undefined;
    });
  }

  /** RxDB takes `writes` for synced, so it pulls their descendants once another device has resent them. Each check pushes them again. @param {Write[]} writes */
  #reportIncompleteWrites(writes) {
    for (const { entry: { id } } of writes) {
      this.#unsentIds.delete(id);
      reportDenial(this.options, { id, reason: INCOMPLETE_REASON });
    }
  }

  /** Reports each local revision once. @param {[Write, {reason: string}][]} denials */
  async #denyWrites(denials) {
    await this.#updateRecords(denials, recordDenial);
    for (const [{ entry }, row] of denials) if (entry.record.denial?.localRev !== entry.doc._rev) reportDenial(this.options, { ...row, id: entry.id });
  }

  /** @template T @param {[Write, T?][]} results @param {(record: import('./rxdb-store').SyncRecord, write: Write, value: T) => void} modifyRecord */
  async #updateRecords(results, modifyRecord) {
    const resultsById = new Map(results.map((result) => [result[0].entry.id, result]));
    if (results.length > 0) await this.store.updateRecords([...resultsById.keys()], ({ id, record }) => modifyRecord(record, ...resultsById.get(id)));
  }
}

function createToken() {
  return crypto.getRandomValues(new Uint32Array(4)).join('-');
}

/** Returns text that changes with each upload, replacement or creation of the document. @param {import('./rxdb-store').Entry} entry */
function describeOrigin({ doc, record: { base, uploads } }) {
  return JSON.stringify([doc?._meta.purgedbCreation, base?.rev, uploads]);
}

/** @param {Pick<EncodedWrite, 'serverDoc'>} write */
function isResend({ serverDoc }) {
  return '_revisions' in serverDoc;
}

/** @param {Pick<EncodedWrite, 'serverDoc'>} write */
function isCreation({ serverDoc }) {
  return serverDoc._rev === undefined;
}

module.exports = { RxDbUploader };
