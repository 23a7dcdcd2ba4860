'use strict';

// Decides what the purges of the server mean for the documents of an RxDB collection. Checks and pushes share it.

const { fetchDiff, formatRevision, parseRevision } = require('./purge-diff');
const { getBody, hasOtherTombstone, hasOutdatedState, isSynced, isUnsentCreation } = require('./rxdb-store');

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

/** A server before release 0.6.0 reports no state, and has a row only after a purge. */
const UNKNOWN_PURGE_STATE = 'unknown';

/** @type {DiffRow} */
const UNAFFECTED_ROW = { purged: [], refused: [], leaves: [], purge_state: '' };

/** @param {RxDbStore} store @param {import('./purge-diff').Endpoint} endpoint @param {Entry[]} entries @returns {Promise<Decision[]>} */
async function decideActions(store, endpoint, entries) {
  const questions = await Promise.all(entries.map((entry) => createQuestion(store, entry)));
  const rows = await fetchDiff(endpoint, new Map(questions.map(({ serverId, base, local, merged }) => [serverId, [base, local, ...merged].filter(Boolean)])));
  await markOtherUploads(store, questions.filter(({ entry, serverId }) => entry.doc && !isSynced(entry) && rows.has(serverId)).map(({ entry }) => entry));
  return questions.map((question) => {
    const row = { purge_state: UNKNOWN_PURGE_STATE, ...rows.get(question.serverId) ?? UNAFFECTED_ROW };
    const { entry, serverId, isEdited, base } = question;
    const action = selectAction(question, row);
    // The user resolves a withheld document by deleting it.
    const isDiscarded = action === 'withhold' && (!entry.doc || entry.doc._deleted);
    const isDenied = action === 'withhold' && (isEdited || !isDiscarded);
    const hasPurgedState = Boolean(isEdited && base && action !== 'remove' && !isDiscarded && (entry.record.base.isEmpty || row.purged.includes(entry.record.base.rev)));
    return { entry, serverId, row, action: isDiscarded ? 'remove' : action, isDenied, hasPurgedState };
  });
}

/** Another URL may name the same database, so an upload to it may have been purged. @param {RxDbStore} store @param {Entry[]} entries */
async function markOtherUploads(store, entries) {
  const records = entries.length > 0 ? await store.loadOtherRecords(entries.map(({ id }) => id)) : [];
  const uploadedIds = new Set(records.filter(({ record }) => record.base || record.uploads).map(({ id }) => id));
  entries.filter(({ id }) => uploadedIds.has(id)).forEach(({ record }) => { record.origin = 'unknown'; });
}

/** Returns the members of `state` after the push modifier, or null if that omits it. @param {RxDbStore} store @param {any} state */
async function applyPushModifier(store, state) {
  const localState = { ...getBody(state), _deleted: state._deleted };
  const modifier = store.replication.push?.modifier;
  // If the schema has attachments, RxDB always passes that member.
  return modifier ? modifier(structuredClone({ ...localState, ...store.hasAttachments && { _attachments: {} } })) : localState;
}

/** Returns the members of `state` after the push modifier, or unchanged if that omits it. @param {RxDbStore} store @param {any} state */
async function toServerForm(store, state) {
  return await applyPushModifier(store, state) ?? { ...getBody(state), _deleted: state._deleted };
}

/** @param {RxDbStore} store @param {any} serverForm */
function toServerBody(store, serverForm) {
  return Object.fromEntries(Object.entries(serverForm).filter(([name]) => name !== store.primaryPath));
}

/** `base` is the history of the recorded revision, `local` that of any other content, and `merged` has those of the former bases. @param {RxDbStore} store @param {Entry} entry */
async function createQuestion(store, entry) {
  const { id, doc, digest, assumedState, record } = entry;
  const differsFromState = assumedState ? digest !== entry.assumedDigest || hasOutdatedState(entry) : Boolean(store.replication.push) || isUnsentCreation(entry);
  const isEdited = Boolean(doc) && digest !== record.base?.digest && differsFromState;
  const hasBody = (state) => state && Object.keys(getBody(state)).length > 1;
  const [localState, baseState] = await Promise.all([[doc, assumedState].find(hasBody) ?? doc, isEdited ? assumedState : doc ?? assumedState].map((state) => state && toServerForm(store, state)));
  const toBody = (state) => state && toServerBody(store, state);
  const base = record.base && { ...parseRevision(record.base.rev), doc: hasOtherTombstone(entry) ? { _deleted: true } : toBody(baseState) };
  const hasOtherContent = isEdited || !base || (hasOtherTombstone(entry) && hasBody(localState));
  const local = hasOtherContent && { ...isEdited && base ? { start: base.start + 1, ids: [UNKNOWN_HASH, ...base.ids] } : { start: 1, ids: [UNKNOWN_HASH] }, doc: toBody(localState) };
  const creationToken = findCreationToken(entry);
  if (local && creationToken) local.creation_token = creationToken;
  const merged = (record.mergedRevs ?? []).filter((rev) => rev !== record.base?.rev).map(parseRevision);
  return { entry, serverId: record.serverId ?? localState?.[store.primaryPath] ?? id, isEdited, base, local, merged };
}

/** Returns the token of an unanswered upload of the creation from which the local document derives. @param {Entry} entry */
function findCreationToken({ doc, digest, record }) {
  const creationId = doc?._meta.purgedbCreation ?? null;
  const isSource = (upload) => (creationId === null ? upload.digest === digest : upload.creationId === creationId);
  return doc && record.uploads?.find((upload) => upload.creationToken && isSource(upload))?.creationToken;
}

/** @param {Awaited<ReturnType<typeof createQuestion>>} question @param {DiffRow} row @returns {Decision['action']} */
function selectAction({ entry, isEdited, base, local, merged }, row) {
  const { doc, assumedState, record } = entry;
  const getStatus = (history) => ['purged', 'refused'].find((status) => history && row[status].includes(formatRevision(history)));
  const [baseStatus, localStatus] = [getStatus(base), getStatus(local)];
  const hasPurges = row.purge_state !== '';
  const [upload] = record.uploads ?? [];
  // A write without a response may have been stored, and then purged.
  const mayHavePurgedUpload = upload && upload.purgeState !== row.purge_state && !row.leaves.includes(record.base?.rev);
  // The release of an order must not upload what it refused.
  const wasRefusedByOrder = isEdited && isRefusedByOrder(entry, record.denial);
  const mayBeCreation = isEdited && (record.mayBeCreation || isUnsentCreation(entry));

  if (!doc && !assumedState) return hasPurges && row.leaves.length === 0 ? 'remove' : 'keep';
  if (row.purged_creation) return 'remove';
  if (base && !isEdited) {
    // RxDB fills an empty tombstone with the fields of an earlier revision.
    if (baseStatus === 'purged' || (local && (hasPurges || localStatus))) return 'remove';
    return baseStatus ? 'withhold' : 'keep';
  }
  if (base) {
    if (!mayBeCreation && (localStatus === 'purged' || (localStatus && baseStatus === 'purged'))) return 'remove';
    // The server admits the update of a leaf, also where it would refuse the replicated history.
    const isRefused = row.leaves.includes(record.base.rev) ? row.standing : localStatus || baseStatus === 'refused';
    const hasPurgedSource = merged.some((history) => getStatus(history) === 'purged');
    return isRefused || hasPurgedSource || mayHavePurgedUpload || wasRefusedByOrder ? 'withhold' : 'keep';
  }
  if (isSynced(entry)) {
    if (!hasPurges && !localStatus) return wasRefusedByOrder ? 'withhold' : 'keep';
    return !mayBeCreation && (row.leaves.length === 0 ? localStatus === 'purged' : !isEdited) ? 'remove' : 'withhold';
  }
  // A replication without the helper may have pulled the document.
  const hasUnknownOrigin = record.origin === 'unknown' || doc._meta.purgedbCreation === null;
  const mayBePurged = mayHavePurgedUpload || (hasUnknownOrigin && localStatus === 'purged');
  return mayBePurged || row.standing || wasRefusedByOrder ? 'withhold' : 'keep';
}

/** A schema migration changes the digest of a document, and not its revision. @param {Entry} entry @param {import('./rxdb-store').SyncRecord['denial']} denial */
function isRefusedByOrder({ doc, digest }, denial) {
  return Boolean(denial?.isStanding) && (denial.digest === digest || denial.localRev === doc._rev);
}

/** Records that the content of `decision` is not uploaded. @param {import('./rxdb-store').SyncRecord} record @param {Decision} decision */
function recordDenial(record, { entry, row }) {
  record.denial = { digest: entry.digest, localRev: entry.doc._rev, isStanding: row.standing || isRefusedByOrder(entry, record.denial) };
}

module.exports = { UNKNOWN_HASH, UNKNOWN_PURGE_STATE, WITHHELD_REASON, applyPushModifier, decideActions, findCreationToken, recordDenial, toServerBody, toServerForm };
