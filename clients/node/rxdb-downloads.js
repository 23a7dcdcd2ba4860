'use strict';

// Reads the server's documents for an RxDB replication, and records their revisions before RxDB stores them.

const { couchDBDocToRxDocData } = require('rxdb/plugins/replication-couchdb');
const { computeMd5 } = require('./md5');
const { isStorableId, parseRevision, postJson } = require('./purge-diff');
const { decideActions } = require('./rxdb-decisions');
const { DELETED_DIGEST, descendsFrom, getBody, setBase, supersedesRevision } = require('./rxdb-store');

/**
 * @typedef {import('./purge-diff').Endpoint} Endpoint
 * @typedef {import('./rxdb-pulls').PullGuard} PullGuard
 * @typedef {import('./rxdb-store').Entry} Entry
 * @typedef {import('./rxdb-store').RxDbStore} RxDbStore
 * @typedef {import('./rxdb-store').SyncRecord} SyncRecord
 * @typedef {import('./rxdb-store').Version} Version
 * @typedef {{id: string, serverId: string, state: any, version: Version, inputDigest: string}} Download `id` and `state` have the local form. `inputDigest` precedes the pull modifier.
 */

/** Bounds the record of a document with an unsent edit, for which RxDB stores no download. */
const MAX_DOWNLOAD_COUNT = 8;

/** The ancestors with which a document can tell an earlier revision from a conflict after a restore. */
const MAX_ANCESTOR_COUNT = 100;

const DEFAULT_CONTENT_TYPE = 'application/octet-stream';

/** RxDB ignores design documents, and still counts their rows towards a full page. */
const IGNORED_DOC = { _id: '_design/ignored' };

/**
 * Returns the winners of `serverIds` with their `_revisions`, including tombstones.
 *
 * @param {Endpoint} endpoint @param {string[]} serverIds @param {RequestInit} [init]
 * @param {Map<string, {reason: string}>} [refusalsById] Gets the errors of the ids that the user may not read.
 */
async function fetchWinners(endpoint, serverIds, init, refusalsById) {
  const compareLeaves = (a, b) => Boolean(a._deleted) - Boolean(b._deleted) || b._revisions.start - a._revisions.start || (a._rev < b._rev ? 1 : -1);
  return (await fetchRevisions(endpoint, serverIds.filter(isStorableId).map((id) => ({ id })), init, refusalsById)).flatMap((leaves) => leaves.sort(compareLeaves).slice(0, 1));
}

/** Returns the readable revisions for each element of `docs`. @param {Endpoint} endpoint @param {{id: string, rev?: string}[]} docs @param {RequestInit} [init] @param {Map<string, object>} [refusalsById] @returns {Promise<any[][]>} */
async function fetchRevisions(endpoint, docs, init, refusalsById) {
  if (docs.length === 0) return [];
  const { results } = await postJson(endpoint, '_bulk_get?revs=true', { docs }, init);
  const failure = results.flatMap((result) => result.docs).find(({ error }) => error && !['not_found', 'forbidden', 'illegal_docid', 'bad_request'].includes(error.error))?.error;
  if (failure) throw new Error(`POST _bulk_get returned the error ${failure.error}: ${failure.reason}`);
  for (const { id, docs: [{ error } = {}] } of results) if (error?.error === 'forbidden') refusalsById?.set(id, { error: error.error, reason: error.reason });
  return results.map((result) => result.docs.flatMap(({ ok }) => ok ?? []));
}

/** @param {RxDbStore} store @param {any} serverDoc @returns {Promise<Download>} */
async function parseDownload(store, { _revisions, ...serverDoc }) {
  const serverState = couchDBDocToRxDocData(store.primaryPath, serverDoc);
  const isEmpty = isEmptyTombstone(serverDoc);
  const modifier = isEmpty ? undefined : store.replication.pull?.modifier;
  const digests = await computeServerDigests(store, serverDoc);
  const state = modifier ? await modifier(structuredClone(serverState)) : serverState;
  const version = { rev: serverDoc._rev, ...await store.computeLocalDigests(state), ...digests, ancestors: listAncestors(_revisions?.ids.slice(1)), isEmpty };
  return { id: state[store.primaryPath], serverId: serverDoc._id, state, version, inputDigest: modifier ? await store.computeDigest(serverState) : version.digest };
}

/** @param {RxDbStore} store @param {any} serverDoc @returns {Promise<Pick<Version, 'serverDigest' | 'attachmentDigest' | 'serverAttachments'>>} */
async function computeServerDigests(store, { _revisions, ...serverDoc }) {
  const attachments = Object.entries(serverDoc._attachments ?? {}).map(([name, attachment]) => [name, [computeAttachmentDigest(attachment), attachment.content_type || DEFAULT_CONTENT_TYPE]]);
  const attachmentDigest = attachments.length > 0 ? await store.computeHash(Object.fromEntries(attachments)) : undefined;
  return {
    serverDigest: serverDoc._deleted ? DELETED_DIGEST : await store.computeHash({ ...getBody(couchDBDocToRxDocData(store.primaryPath, serverDoc)), _attachments: attachmentDigest }),
    attachmentDigest,
    serverAttachments: store.hasAttachments ? await store.indexAttachmentDigests(attachments.map(([name, [digest]]) => [name, digest])) : undefined,
  };
}

/** Returns the digest that the server has, or computes from `data`. @param {{data?: unknown, digest?: string}} attachment */
function computeAttachmentDigest({ data, digest }) {
  try {
    return typeof data === 'string' ? `md5-${computeMd5(data)}` : digest;
  } catch (error) {
    // The server refuses invalid Base64, which reports the write.
    if (error.name === 'InvalidCharacterError') return undefined;
    throw error;
  }
}

/** @param {any} serverDoc */
function isEmptyTombstone(serverDoc) {
  return Boolean(serverDoc._deleted) && Object.keys(serverDoc).every((name) => name.startsWith('_'));
}

/** @param {string[]} [hashes] Newest first. */
function listAncestors(hashes = []) {
  return hashes.slice(0, MAX_ANCESTOR_COUNT);
}

/** Adds `download` to `record`. It may be an upload of this device whose response was lost. @param {SyncRecord} record @param {Download} download */
function addDownload(record, { serverId, version }) {
  record.serverId = serverId;
  if (record.base?.rev === version.rev) return;
  const upload = record.uploads?.findLast((candidate) => candidate.serverDigest === version.serverDigest);
  if (upload) return setBase(record, { ...version, digest: upload.digest, bodyDigest: upload.bodyDigest, localAttachments: upload.localAttachments, formerDigest: upload.formerDigest, creationId: upload.creationId });
  appendDownload(record, version);
}

/** @param {SyncRecord} record @param {Version} version */
function appendDownload(record, version) {
  record.downloads = [...record.downloads?.filter(({ rev }) => rev !== version.rev) ?? [], version].slice(-MAX_DOWNLOAD_COUNT);
}

/** Returns the entries of `downloads` after it has recorded them. @param {RxDbStore} store @param {Download[]} downloads */
function recordDownloads(store, downloads) {
  const downloadsById = new Map(downloads.map((download) => [download.id, download]));
  return store.updateRecords([...downloadsById.keys()], ({ id, doc, record }) => {
    // RxDB ignores an empty tombstone of a document that it lacks.
    if (doc || record.serverId || !downloadsById.get(id).version.isEmpty) addDownload(record, downloadsById.get(id));
  });
}

/**
 * Makes RxDB push those `entries` whose revision the server lacks without a purge, as after a restore. Returns their ids.
 *
 * @param {RxDbStore} store @param {Endpoint} endpoint @param {Entry[]} entries
 */
async function resendLostDocuments(store, endpoint, entries) {
  const synced = entries.filter(({ doc, record }) => doc && record.base);
  if (synced.length === 0) return [];
  const missingById = await postJson(endpoint, '_revs_diff', Object.fromEntries(synced.map(({ record }) => [record.serverId, [record.base.rev]])));
  const missing = synced.filter(({ record }) => Object.hasOwn(missingById, record.serverId));
  const winners = await Promise.all((await fetchWinners(endpoint, missing.map(({ record }) => record.serverId))).map((winner) => parseDownload(store, winner)));
  const versionsById = new Map(winners.map(({ serverId, version }) => [serverId, version]));
  // The server also lacks the revisions that it has stemmed from a history.
  const absent = missing.filter(({ record }) => !versionsById.has(record.serverId) || descendsFrom(versionsById.get(record.serverId), record.base.rev) === false);
  const lost = (await decideActions(store, endpoint, absent)).filter(({ action }) => action !== 'remove').map(({ entry }) => entry);
  await store.removeStates(lost);
  await store.touchDocuments(lost);
  return lost.map(({ id }) => id);
}

/**
 * Returns `rows` of `_changes` without the documents that would overwrite a later or a lost revision, and records the others.
 *
 * @param {RxDbStore} store @param {Endpoint} endpoint @param {any[]} rows
 * @param {Map<string, any>} unstoredDocs The received documents that the collection lacks so far. RxDB would ignore their empty tombstones.
 * @param {PullGuard} pullGuard
 */
async function receiveChanges(store, endpoint, rows, unstoredDocs, pullGuard) {
  const serverDocs = rows.flatMap(({ id, doc }) => (doc && !id.startsWith('_design/') ? doc : []));
  const filledRows = rows.map((row) => (row.doc?._deleted && unstoredDocs.has(row.id) && isEmptyTombstone(row.doc) ? { ...row, doc: { ...unstoredDocs.get(row.id), ...row.doc } } : row));
  serverDocs.filter((doc) => !doc._deleted).forEach((doc) => unstoredDocs.set(doc._id, doc));
  const downloads = await Promise.all(serverDocs.map((doc) => parseDownload(store, doc)));
  const entries = await store.loadEntries(downloads.map(({ id }) => id));
  downloads.filter(({ id, serverId }, index) => entries[index].doc || id !== serverId).forEach(({ serverId }) => unstoredDocs.delete(serverId));
  const omittedIds = new Set();
  if (store.replication.push) {
    const descendants = downloads.filter(({ version }, index) => version.rev !== entries[index].record.base?.rev && parseRevision(version.rev).start > 1);
    const revisions = await fetchRevisions(endpoint, descendants.map(({ serverId, version }) => ({ id: serverId, rev: version.rev })));
    descendants.forEach(({ version }, index) => { version.ancestors = listAncestors(revisions[index][0]?._revisions.ids.slice(1)); });
    const diverged = entries.filter(({ record: { base } }, index) => base && !descendsFrom(downloads[index].version, base.rev));
    (await resendLostDocuments(store, endpoint, diverged)).forEach((id) => omittedIds.add(id));
    // The response to an upload may precede an earlier pull.
    downloads.filter(({ version }, index) => supersedesRevision(entries[index].record.base, version.rev)).forEach(({ id }) => omittedIds.add(id));
  }
  const recorded = await recordDownloads(store, downloads.filter(({ id }) => !omittedIds.has(id)));
  pullGuard.addDownloads(downloads.filter(({ id }) => !omittedIds.has(id)));
  // RxDB skips the pulls of a document with an unsent edit. Another push passes both to the conflict handler.
  await store.touchDocuments(recorded.filter(({ doc, digest, record }) => doc && record.downloads && record.denial?.digest === digest));
  const ignoredIds = new Set(downloads.filter(({ id }) => omittedIds.has(id)).map(({ serverId }) => serverId));
  return filledRows.map((row) => (ignoredIds.has(row.id) ? { ...row, doc: IGNORED_DOC } : row));
}

/** Records the pulls of the replication of `store`. @param {RxDbStore} store @param {import('./purge-checks').Options} options @param {PullGuard} pullGuard */
function trackDownloads(store, options, pullGuard) {
  const { replication } = store;
  const sendRequest = replication.fetch;
  const unstoredDocs = new Map();
  replication.fetch = async (url, init) => {
    const response = await sendRequest(url, init);
    if (!response.ok || !url.startsWith(`${replication.url}_changes`)) return response;
    const body = await response.json();
    return Response.json({ ...body, results: await receiveChanges(store, options, body.results, unstoredDocs, pullGuard) });
  };
  replication.received$.subscribe((doc) => unstoredDocs.delete(doc[store.primaryPath]));
}

module.exports = { MAX_DOWNLOAD_COUNT, addDownload, appendDownload, computeServerDigests, fetchWinners, isEmptyTombstone, listAncestors, parseDownload, recordDownloads, resendLostDocuments, trackDownloads };
