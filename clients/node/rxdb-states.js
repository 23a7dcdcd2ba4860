'use strict';

// Keeps RxDB's replication states, its copies of the server's documents, correct and free of erased content.

const { fetchDiff, formatRevision } = require('./purge-diff');
const { UNKNOWN_HASH, toServerBody, toServerForm } = require('./rxdb-decisions');
const { getBody, hasOutdatedState } = require('./rxdb-store');

/** @typedef {import('./rxdb-store').RxDbStore} RxDbStore */

/** Intercepts the reads and writes of the state of the running replication. @param {RxDbStore} store @param {any} metaInstance */
function guardStates(store, metaInstance) {
  const [readRows, writeRows] = [metaInstance.findDocumentsById.bind(metaInstance), metaInstance.bulkWrite.bind(metaInstance)];

  // RxDB pushes a document without a state, and lets no pull overwrite it.
  metaInstance.findDocumentsById = async (keys, withDeleted) => {
    const rows = await readRows(keys, withDeleted);
    const ids = rows.filter(isState).map(({ itemId }) => itemId);
    if (ids.length === 0) return rows;
    await store.removeStates((await store.loadEntries(ids)).filter(hasOutdatedState));
    // A concurrent read may have removed a state too.
    return store.runBetweenErasures(() => readRows(keys, withDeleted));
  };

  metaInstance.bulkWrite = (rows, context) => {
    if (!rows.some(({ document }) => isState(document))) return writeRows(rows.map(omitCheckpointId), context);
    return store.runBetweenErasures(async () => {
      const storedIds = await store.selectStoredIds(rows.map(({ document }) => document.itemId));
      const validRows = rows.filter(({ document }) => storedIds.has(document.itemId));
      return validRows.length > 0 ? writeRows(validRows, context) : { error: [] };
    });
  };
}

function isState({ isCheckpoint }) {
  return isCheckpoint === '0';
}

/** A push checkpoint names the last written document. Without that id, a restart only compares the documents of that write again. */
function omitCheckpointId(row) {
  const { checkpointData } = row.document;
  return checkpointData?.id ? { ...row, document: { ...row.document, checkpointData: { ...checkpointData, id: '' } } } : row;
}

/**
 * Removes from the collection's other replications those earlier contents of `entries` that a purge or an order may include.
 *
 * @param {RxDbStore} store @param {import('./purge-diff').Endpoint} endpoint @param {import('./rxdb-store').Entry[]} entries
 */
function purgeOtherStates(store, endpoint, entries) {
  const entriesById = new Map(entries.map((entry) => [entry.id, entry]));
  const history = { start: 1, ids: [UNKNOWN_HASH] };
  const computeBodyDigest = (state) => state && store.computeDigest(getBody(state));

  return store.removeOtherStates([...entriesById.keys()], async (states) => {
    const questions = (await Promise.all(states.map(async (state) => {
      const { doc, record } = entriesById.get(state.itemId);
      if (await computeBodyDigest(state.docData) === await computeBodyDigest(doc)) return [];
      const serverForm = await toServerForm(store, { ...state.docData, _deleted: false });
      return { state, serverId: record.serverId ?? serverForm[store.primaryPath], doc: toServerBody(store, serverForm) };
    }))).flat();
    const rows = await fetchDiff(endpoint, new Map(questions.map(({ serverId, doc }) => [serverId, [{ ...history, doc }]])));
    const isAffected = (row) => row && (row.purge_state !== '' || [...row.purged, ...row.refused].includes(formatRevision(history)));
    return questions.filter(({ serverId }) => isAffected(rows.get(serverId))).map(({ state }) => state);
  });
}

module.exports = { guardStates, purgeOtherStates };
