'use strict';

// Intercepts the writes to an RxDB collection, which alone show whether a document is an edit or a creation.

const { deepEqual } = require('rxdb');
const { HELPER_CONTEXT, getBody } = require('./rxdb-store');

/** @type {WeakSet<object>} */
const guardedStorages = new WeakSet();

/**
 * Gives each creation an id in `_meta.purgedbCreation`, and each document with content of the server null.
 * Such a document also gets its digest in `_meta.purgedbPull`, because a replication may end before it writes the state. Edits inherit both.
 * Refuses the edit of an erased document, which RxDB would store as a creation.
 *
 * @param {import('./rxdb-store').RxDbStore} store
 */
function guardWrites(store) {
  const { documentStorage: storage, primaryPath } = store;
  if (guardedStorages.has(storage)) return;
  guardedStorages.add(storage);
  const writeRows = storage.bulkWrite.bind(storage);
  let lastRead = Promise.resolve();

  storage.bulkWrite = async (rows, context) => {
    if (context === HELPER_CONTEXT) return writeRows(rows, context);
    const isPull = context.startsWith('replication-downstream-');
    const pulledRows = [];
    // RxDB builds its result from these objects.
    for (const row of rows) {
      const isMerge = context === 'replication-up-write-conflict' && !deepEqual(getBody(row.document), getBody(row.previous));
      if (isPull || isMerge) pulledRows.push(row);
      else if (isCreation(row, context)) row.document = withMeta(row.document, { purgedbCreation: row.document._meta.lwt });
    }
    const edits = isPull ? [] : rows.filter((row) => row.previous && !isCreation(row, context));
    // The queue preserves the order of the writes.
    const read = lastRead.then(() => Promise.all(pulledRows.map((row) => markPull(store, row))))
      .then(() => (edits.length > 0 ? store.selectStoredIds(edits.map(({ document }) => document[primaryPath])) : undefined));
    lastRead = read.catch(() => {});
    const storedIds = await read;
    const staleRows = new Set(edits.filter(({ document }) => !storedIds.has(document[primaryPath])));
    if (staleRows.size === 0) return writeRows(rows, context);
    const validRows = rows.filter((row) => !staleRows.has(row));
    const { error: errors } = validRows.length > 0 ? await writeRows(validRows, context) : { error: [] };
    return { error: [...errors, ...[...staleRows].map((row) => createRefusal(row, row.document[primaryPath], context))] };
  };
}

function isCreation({ previous, document }, context) {
  return (!previous || previous._deleted) && !document._deleted && context !== 'replication-up-write-conflict';
}

/** @param {import('./rxdb-store').RxDbStore} store @param {{document: any}} row */
async function markPull(store, row) {
  row.document = withMeta(row.document, { purgedbCreation: null, purgedbPull: { id: row.document._meta.lwt, digest: await store.computeDigest(row.document) } });
}

/** @param {any} document @param {object} members */
function withMeta(document, members) {
  return { ...document, _meta: { ...document._meta, ...members } };
}

/** The edit of a tombstone gets 409 too. An incremental write would be repeated after that status. */
function createRefusal(writeRow, documentId, context) {
  const status = context === 'incremental-write' ? 410 : 409;
  return { isError: true, status, documentId, writeRow, documentInDb: { ...writeRow.previous, _deleted: true }, context };
}

module.exports = { guardWrites };
