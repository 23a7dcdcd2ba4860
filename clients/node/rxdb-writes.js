'use strict';

// Intercepts the writes to an RxDB collection, which alone show whether a document is an edit or a creation.

const { deepEqual } = require('rxdb');
const { DELETED_DIGEST, HELPER_CONTEXT, getBody } = require('./rxdb-store');

/** @type {WeakSet<object>} */
const guardedStorages = new WeakSet();

/**
 * Gives each creation an id in `_meta.purgedbCreation`, and each document with content of the server null.
 * Such a document also gets its digest in `_meta.purgedbPull`, because a replication may end before it writes the state. Edits inherit both.
 * `_meta.purgedbRemovals` has an id for each attachment that the application has removed since the last pull, by the hash of its name.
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
    const isMigration = context === 'replication-master-write' && store.collection.migrationInProgress;
    if (context === HELPER_CONTEXT || isMigration) return writeRows(rows, context);
    const isPull = context.startsWith('replication-downstream-');
    const pulledRows = [];
    // RxDB builds its result from these objects.
    for (const row of rows) {
      const isMerge = context === 'replication-up-write-conflict' && !deepEqual(getBody(row.document), getBody(row.previous));
      if (isPull || isMerge) pulledRows.push(row);
      else if (isCreation(row, context)) markCreation(row);
    }
    const edits = isPull ? [] : rows.filter((row) => row.previous && !isCreation(row, context));
    const applicationEdits = store.hasAttachments && context !== 'replication-up-write-conflict' ? edits : [];
    // The queue preserves the order of the writes.
    const read = lastRead.then(() => Promise.all([...pulledRows.map((row) => markPull(store, row, isPull)), ...applicationEdits.map((row) => markRemovals(store, row))]))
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

/** A creation inherits the pull of its tombstone, which a crash may have kept from the record. @param {{previous?: any, document: any}} row */
function markCreation(row) {
  const purgedbPull = row.previous?._meta.purgedbPull;
  row.document = withMeta(row.document, { purgedbCreation: row.document._meta.lwt, purgedbRemovals: null, ...purgedbPull?.digest === DELETED_DIGEST && { purgedbPull } });
}

/** @param {import('./rxdb-store').RxDbStore} store @param {{document: any}} row @param {boolean} isPull Is false for the result of a conflict handler. */
async function markPull(store, row, isPull) {
  const purgedbPull = { id: row.document._meta.lwt, digest: await store.computeDigest(row.document) };
  row.document = withMeta(row.document, { purgedbCreation: null, purgedbPull, ...isPull && { purgedbRemovals: null } });
}

/** @param {import('./rxdb-store').RxDbStore} store @param {{previous: any, document: any}} row */
async function markRemovals(store, row) {
  const { previous, document } = row;
  const names = document._deleted ? [] : Object.keys(previous._attachments ?? {}).filter((name) => !Object.hasOwn(document._attachments ?? {}, name));
  const removals = await Promise.all(names.map(async (name) => [await store.hashAttachmentName(name), document._meta.lwt]));
  if (removals.length === 0 && !previous._meta.purgedbRemovals) return;
  const presentHashes = await Promise.all(Object.keys(document._attachments ?? {}).map((name) => store.hashAttachmentName(name)));
  const formerRemovals = Object.entries(previous._meta.purgedbRemovals ?? {}).filter(([nameHash]) => !presentHashes.includes(nameHash));
  row.document = withMeta(document, { purgedbRemovals: Object.fromEntries([...formerRemovals, ...removals]) });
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
