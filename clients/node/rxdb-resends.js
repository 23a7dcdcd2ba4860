'use strict';

// Replicates the revisions of an RxDB collection that the server has lost, as in a restore.
// An ordinary update would get a new revision id, which other devices would take for a conflict.
// A history makes them discard its revisions, so it is sent only with the content that it had.

const { deepEqual, defaultHashSha256 } = require('rxdb');
const { couchDBDocToRxDocData, couchSwapPrimaryToId } = require('rxdb/plugins/replication-couchdb');
const { formatRevision, parseRevision } = require('./purge-diff');
const { mergeAttachments } = require('./rxdb-attachments');
const { toServerForm } = require('./rxdb-decisions');
const { computeServerDigests, parseDownload } = require('./rxdb-downloads');
const { DELETED_DIGEST, hasOtherTombstone, inheritsAttachments, supersedesRevision } = require('./rxdb-store');

/**
 * @typedef {import('./rxdb-store').RxDbStore} RxDbStore
 * @typedef {import('./rxdb-uploads').Write} Write
 */

/** Returns whether the server lacks the base of `write`, and has no revision that conflicts with it. @param {Write} write */
function hasLostBase({ entry: { record: { base } }, winner }) {
  return Boolean(base) && (!winner || supersedesRevision(base, winner._rev));
}

/**
 * Returns the lost base of `write`, or its edit, for `new_edits=false`. Without the content for that,
 * it returns `update` for an edit, which then conflicts with the base, and otherwise undefined.
 *
 * @param {RxDbStore} store @param {Write} write @param {any} update The document for an ordinary update.
 * @param {import('./rxdb-attachments').AttachmentChanges} attachmentChanges
 */
async function createResend(store, { entry, winner, pushRow }, update, attachmentChanges) {
  const { digest, record: { base } } = entry;
  const { start, ids: [baseHash] } = parseRevision(base.rev);
  const lostCount = winner ? start - winner._revisions.start : Infinity;
  const hashes = [...[baseHash, ...base.ancestors].slice(0, lostCount), ...winner?._revisions.ids ?? []];
  const withHistory = (doc, _revisions) => ({ ...doc, _rev: formatRevision(_revisions), _revisions });
  const plainDoc = couchSwapPrimaryToId(store.primaryPath, omitAttachments(pushRow.newDocumentState));
  const baseAttachments = base.attachmentDigest && !plainDoc._deleted && inheritsAttachments(entry) ? winner?._attachments ?? {} : undefined;
  const hasAttachments = !baseAttachments || (await computeServerDigests(store, { ...plainDoc, _attachments: baseAttachments })).attachmentDigest === base.attachmentDigest;

  if (digest !== base.digest) {
    const _attachments = mergeAttachments(baseAttachments, attachmentChanges);
    return hasAttachments ? withHistory({ ...plainDoc, ...Object.keys(_attachments).length > 0 && { _attachments } }, { start: start + 1, ids: [await computeEditHash(store, entry), ...hashes] }) : update;
  }
  // A pull modifier may have marked a live revision as deleted.
  if (plainDoc._deleted && base.serverDigest !== DELETED_DIGEST) return undefined;
  if (plainDoc._deleted) return withHistory(hasOtherTombstone(entry) ? { _id: update._id, _deleted: true } : plainDoc, { start, ids: hashes });
  if (!hasAttachments) return undefined;
  for (const doc of [plainDoc, ...winner && !winner._deleted ? [await restoreOmittedMembers(store, plainDoc, winner)] : []]) {
    if ((await computeServerDigests(store, { ...doc, _attachments: baseAttachments })).serverDigest === base.serverDigest) return withHistory({ ...doc, _attachments: baseAttachments }, { start, ids: hashes });
  }
  return undefined;
}

/** Adds to `doc` the members of `winner` that a modifier drops. @param {RxDbStore} store */
async function restoreOmittedMembers(store, doc, winner) {
  const { _rev, _revisions, ...serverDoc } = winner;
  const { state } = await parseDownload(store, winner);
  const merged = mergeValues(...[doc, couchSwapPrimaryToId(store.primaryPath, await toServerForm(store, state)), serverDoc].map((each) => couchDBDocToRxDocData(store.primaryPath, each)));
  return couchSwapPrimaryToId(store.primaryPath, merged);
}

/** Returns `serverValue` with the changes from `commonValue` to `localValue`. */
function mergeValues(localValue, commonValue, serverValue) {
  if (deepEqual(localValue, commonValue)) return serverValue;
  if (![localValue, commonValue, serverValue].every((value) => value?.constructor === Object)) return localValue;
  const names = [...new Set([...Object.keys(localValue), ...Object.keys(serverValue)])];
  return Object.fromEntries(names.map((name) => [name, mergeValues(localValue[name], commonValue[name], serverValue[name])]).filter(([, value]) => value !== undefined));
}

function omitAttachments({ _attachments, ...state }) {
  return state;
}

/** A repeated resend has the same revision. The device's random token keeps the hash from identifying the content. @param {RxDbStore} store @param {Write['entry']} entry */
async function computeEditHash(store, { digest, record }) {
  return (await defaultHashSha256([await store.collection.database.storageToken, record.base.rev, digest].join())).slice(0, 32);
}

module.exports = { createResend, hasLostBase };
