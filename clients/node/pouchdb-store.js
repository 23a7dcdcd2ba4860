'use strict';

// Edits the records of PouchDB 9's `indexeddb` adapter. Its own `purge` and `compact` delete attachments
// that other leaves use, and `purge` needs several transactions and leaves the deleted flag stale.

/**
 * @typedef {object} StoredRecord One document with all its revisions.
 * @property {string} id
 * @property {string} rev The winner.
 * @property {0 | 1} deleted
 * @property {object} data The winner's body, for indexes.
 * @property {{pos: number, ids: any[]}[]} rev_tree Each node is `[hash, options, children]`.
 * @property {Record<string, {data: any, deleted?: boolean}>} revs
 * @property {Record<string, {data: Blob | string, revs: Record<string, boolean>}>} attachments By digest.
 *
 * @typedef {{rev: string, generation: number, node: any[], parent?: TreeNode}} TreeNode
 */

/**
 * Returns the result of `runRequests` once its transaction has committed. It may await only `awaitRequest`.
 *
 * @template T
 * @param {any} database @param {IDBTransactionMode} mode @param {(docs: IDBObjectStore, meta: IDBObjectStore) => T | Promise<T>} runRequests
 * @returns {Promise<T>}
 */
function runTransaction(database, mode, runRequests) {
  return new Promise((resolve, reject) => database._openTransactionSafely(['docs', 'meta'], mode, (error, transaction) => {
    if (error) return reject(error);
    const result = (async () => runRequests(transaction.objectStore('docs'), transaction.objectStore('meta')))();
    transaction.oncomplete = () => resolve(result);
    transaction.onabort = () => reject(transaction.error);
    result.catch((cause) => {
      reject(cause);
      if (!transaction.error) transaction.abort();
    });
  }));
}

/** @param {IDBRequest} request */
function awaitRequest(request) {
  return new Promise((resolve, reject) => Object.assign(request, { onsuccess: () => resolve(request.result), onerror: () => reject(request.error) }));
}

/** Returns the helper's own records whose key starts with `prefix`. @param {any} database @param {string} prefix */
function listMarkers(database, prefix) {
  return runTransaction(database, 'readonly', (_, meta) => awaitRequest(meta.getAll(IDBKeyRange.bound(prefix, `${prefix}\uffff\uffff`))));
}

/** @param {StoredRecord} record @returns {TreeNode[]} */
function listNodes(record) {
  const createNode = (generation, node, parent) => ({ rev: `${generation}-${node[0]}`, generation, node, parent });
  const nodes = record.rev_tree.map(({ pos, ids }) => createNode(pos, ids));
  for (const parent of nodes) nodes.push(...parent.node[2].map((child) => createNode(parent.generation + 1, child, parent)));
  return nodes;
}

/** @param {StoredRecord} record @returns {TreeNode[]} */
function listLeaves(record) {
  return listNodes(record).filter(({ node }) => node[2].length === 0);
}

/** Returns each leaf with its `_revisions` and its body. @param {StoredRecord} record @returns {import('./purge-diff').History[]} */
function listHistories(record) {
  return listLeaves(record).map((leaf) => {
    const ids = [];
    for (let ancestor = leaf; ancestor; ancestor = ancestor.parent) ids.push(ancestor.node[0]);
    const { _attachments, _id, _rev, ...body } = record.revs[leaf.rev]?.data ?? {};
    return { start: leaf.generation, ids, doc: leaf.node[1].deleted ? { ...body, _deleted: true } : body };
  });
}

/** Removes the leaves `revs` and the ancestors that no other leaf has. @param {StoredRecord} record @param {string[]} revs */
function removeLeaves(record, revs) {
  for (const leaf of listLeaves(record).filter(({ rev }) => revs.includes(rev))) {
    for (let child = leaf; child?.node[2].length === 0; child = child.parent) {
      if (child.parent) child.parent.node[2] = child.parent.node[2].filter((node) => node !== child.node);
      else record.rev_tree = record.rev_tree.filter(({ ids }) => ids !== child.node);
    }
  }
  const isDeleted = ({ node }) => Number(Boolean(node[1].deleted));
  const [winner] = listLeaves(record).sort((a, b) => isDeleted(a) - isDeleted(b) || b.generation - a.generation || (a.rev < b.rev ? 1 : -1));
  if (winner && winner.rev !== record.rev) Object.assign(record, { rev: winner.rev, deleted: isDeleted(winner), data: toIndexedValue(record.revs[winner.rev].data) });
}

/** Returns the form of `value` that the adapter's indexes read. IndexedDB has no keys for null and booleans, and restricts member names. */
function toIndexedValue(value) {
  const literalIndex = [null, false, true].indexOf(value);
  if (literalIndex >= 0) return Number.MIN_SAFE_INTEGER + literalIndex;
  if (typeof value !== 'object') return value;
  if (Array.isArray(value)) return value.map(toIndexedValue);
  const escapeName = (name) => name.replace(/^\d|[^A-Za-z\d$]/g, (character) => `_c${character.charCodeAt(0)}_`);
  return Object.fromEntries(Object.entries(value).filter(([name]) => name !== '_attachments').map(([name, member]) => [escapeName(name), toIndexedValue(member)]));
}

/** Retains only the bodies and attachments of the leaves, and returns whether that changed `record`. @param {StoredRecord} record */
function compactRecord(record) {
  const leafRevs = new Set(listLeaves(record).map(({ rev }) => rev));
  const supersededRevs = Object.keys(record.revs).filter((rev) => !leafRevs.has(rev));
  const hasNewIndex = indexAttachments(record, [...leafRevs]);
  listNodes(record).filter(({ rev }) => !leafRevs.has(rev)).forEach(({ node }) => { node[1].status = 'missing'; });
  supersededRevs.forEach((rev) => delete record.revs[rev]);
  return hasNewIndex || supersededRevs.length > 0;
}

/**
 * Leaves exactly the attachments of `revs` in `record.attachments`, and returns whether that moved or removed any.
 * PouchDB leaves the bytes in the body of a revision that does not win, where it cannot read them.
 *
 * @param {StoredRecord} record @param {string[]} revs
 */
function indexAttachments(record, revs) {
  const listAttachments = (rev) => Object.entries(record.revs[rev]?.data._attachments ?? {});
  const formerCount = Object.keys(record.attachments ?? {}).length;
  const inlineAttachments = Object.keys(record.revs).flatMap(listAttachments).filter(([, attachment]) => 'data' in attachment);
  const sources = { ...Object.fromEntries(inlineAttachments.map(([, attachment]) => [attachment.digest, attachment])), ...record.attachments };
  record.attachments = {};
  for (const rev of revs) {
    for (const [name, { digest, content_type, length, revpos = parseInt(rev, 10) }] of listAttachments(rev)) {
      record.revs[rev].data._attachments[name] = { stub: true, digest, content_type, length, revpos };
      if (digest in sources) (record.attachments[digest] ??= { ...sources[digest], revs: {} }).revs[rev] = true;
    }
  }
  return inlineAttachments.length > 0 || Object.keys(record.attachments).length !== formerCount;
}

/** Gives the revision of `doc` in `record` the attachments of `doc`, which have Base64 `data`. @param {StoredRecord} record @param {any} doc */
function replaceAttachments(record, { _rev: rev, _attachments: attachments = {} }) {
  for (const [name, attachment] of rev in record.revs ? Object.entries(attachments) : []) {
    const data = new Blob([Uint8Array.from(atob(attachment.data), (character) => character.charCodeAt(0))], { type: attachment.content_type });
    record.revs[rev].data._attachments[name] = { ...attachment, data, length: data.size };
  }
}

/** Returns the leaves of the compacted `record` that lack the bytes of an attachment. @param {StoredRecord} record */
function listDamagedLeaves(record) {
  return Object.keys(record.revs).filter((rev) => Object.values(record.revs[rev].data._attachments ?? {}).some(({ digest }) => !(digest in record.attachments)));
}

module.exports = { awaitRequest, compactRecord, indexAttachments, listDamagedLeaves, listHistories, listLeaves, listMarkers, removeLeaves, replaceAttachments, runTransaction };
