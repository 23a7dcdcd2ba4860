'use strict';

// Decides what the purges of the server mean for the documents of an RxDB collection. Checks and pushes share it.

const { fetchDiff, formatRevision, parseRevision } = require('./purge-diff');
const { DELETED_DIGEST, getBody, isSynced } = require('./rxdb-store');

/**
 * @typedef {import('./purge-diff').DiffRow} DiffRow
 * @typedef {import('./rxdb-store').Entry} Entry
 * @typedef {import('./rxdb-store').RxDbStore} RxDbStore
 *
 * @typedef {object} Decision
 * @property {Entry} entry
 * @property {string} serverId
 * @property {DiffRow} row
 * @property {'keep' | 'withhold' | 'remove'} action
 * @property {boolean} hasPurgedState Whether the replication state may hold purged content, although the document stays.
 * @property {boolean} isDenied Whether `onDenied` gets the document.
 */

const WITHHELD_REASON = 'A purge or an erasure order may include the document, but the server cannot prove it.';

/** Stands for a revision that the server has not named. */
const UNKNOWN_HASH = '0'.repeat(32);

/** @type {DiffRow} */
const UNAFFECTED_ROW = { purged: [], refused: [], leaves: [], purge_state: '' };

/** @param {RxDbStore} store @param {import('./purge-diff').Endpoint} endpoint @param {Entry[]} entries @returns {Promise<Decision[]>} */
async function decideActions(store, endpoint, entries) {
  const questions = await Promise.all(entries.map((entry) => createQuestion(store, entry)));
  const rows = await fetchDiff(endpoint, new Map(questions.map(({ serverId, base, local }) => [serverId, [base, local].filter(Boolean)])));
  return questions.map((question) => {
    // A server before release 0.6.0 reports no state, and has a row only after a purge.
    const row = { purge_state: 'unknown', purged_generation: 0, ...rows.get(question.serverId) ?? UNAFFECTED_ROW };
    const { entry, serverId, isEdited, base } = question;
    const action = selectAction(question, row);
    // The user resolves a withheld document by deleting it.
    const isDiscarded = action === 'withhold' && (!entry.doc || entry.doc._deleted);
    const isDenied = action === 'withhold' && (isEdited || !isDiscarded);
    const hasPurgedState = Boolean(isEdited && base && action !== 'remove' && !isDiscarded && (entry.record.base.isEmpty || row.purged.includes(entry.record.base.rev)));
    return { entry, serverId, row, action: isDiscarded ? 'remove' : action, isDenied, hasPurgedState };
  });
}

/** `base` is the history of the recorded revision, and `local` that of any other content. @param {RxDbStore} store @param {Entry} entry */
async function createQuestion(store, entry) {
  const { id, doc, digest, assumedState, record } = entry;
  const toServerForm = async (state) => {
    const localState = { ...getBody(state), _deleted: state._deleted };
    return await store.replication.push?.modifier?.(structuredClone(localState)) ?? localState;
  };
  const isEdited = Boolean(doc) && digest !== record.base?.digest && (assumedState ? digest !== entry.assumedDigest : Boolean(store.replication.push));
  const hasBody = (state) => state && Object.keys(getBody(state)).length > 1;
  const [localState, baseState] = await Promise.all([[doc, assumedState].find(hasBody) ?? doc, isEdited ? assumedState : doc ?? assumedState].map((state) => state && toServerForm(state)));
  const toBody = (state) => state && Object.fromEntries(Object.entries(state).filter(([name]) => name !== store.primaryPath));
  const base = record.base && { ...parseRevision(record.base.rev), doc: record.base.isEmpty ? { _deleted: true } : toBody(baseState) };
  const hasOtherContent = isEdited || !base || (record.base.isEmpty && hasBody(localState));
  const local = hasOtherContent && { ...isEdited && base ? { start: base.start + 1, ids: [UNKNOWN_HASH, ...base.ids] } : { start: 1, ids: [UNKNOWN_HASH] }, doc: toBody(localState) };
  return { entry, serverId: record.serverId ?? localState?.[store.primaryPath] ?? id, isEdited, base, local };
}

/** @param {Awaited<ReturnType<typeof createQuestion>>} question @param {DiffRow} row @returns {Decision['action']} */
function selectAction({ entry, isEdited, base, local }, row) {
  const { doc, digest, assumedState, record } = entry;
  const getStatus = (history) => ['purged', 'refused'].find((status) => history && row[status].includes(formatRevision(history)));
  const [baseStatus, localStatus] = [getStatus(base), getStatus(local)];
  const hasPurges = row.purge_state !== '';
  const [upload] = record.uploads ?? [];
  // A write without a response may have been stored, and then purged.
  const mayHavePurgedUpload = upload && upload.purgeState !== row.purge_state && !row.leaves.includes(record.base?.rev);
  // The release of an order must not upload what it refused.
  const wasRefusedByOrder = isEdited && record.denial?.isStanding && record.denial.digest === digest;

  if (!doc && !assumedState) return hasPurges && row.leaves.length === 0 ? 'remove' : 'keep';
  if (base && !isEdited) {
    // RxDB fills an empty tombstone with the fields of an earlier revision.
    if (baseStatus === 'purged' || (local && (hasPurges || localStatus))) return 'remove';
    return baseStatus ? 'withhold' : 'keep';
  }
  if (base) {
    const isCreation = record.base.digest === DELETED_DIGEST;
    if (!isCreation && (localStatus === 'purged' || (localStatus && baseStatus === 'purged'))) return 'remove';
    // The server admits the update of a leaf, also where it would refuse the replicated history.
    const isRefused = row.leaves.includes(record.base.rev) ? row.standing : localStatus || baseStatus === 'refused';
    return isRefused || mayHavePurgedUpload || wasRefusedByOrder ? 'withhold' : 'keep';
  }
  if (isSynced(entry)) {
    if (!hasPurges && !localStatus) return wasRefusedByOrder ? 'withhold' : 'keep';
    return (row.leaves.length === 0 ? localStatus === 'purged' : !isEdited) ? 'remove' : 'withhold';
  }
  if (upload && row.purged_generation > upload.purgedGeneration) return 'remove';
  const mayBePurged = mayHavePurgedUpload || (record.origin === 'unknown' && localStatus === 'purged');
  return mayBePurged || row.standing || wasRefusedByOrder ? 'withhold' : 'keep';
}

/** Records that the content of `decision` is not uploaded. @param {import('./rxdb-store').SyncRecord} record @param {Decision} decision */
function recordDenial(record, { entry: { doc, digest }, row }) {
  record.denial = { digest, localRev: doc._rev, isStanding: row.standing || (record.denial?.digest === digest && record.denial?.isStanding) };
}

module.exports = { WITHHELD_REASON, decideActions, recordDenial };
