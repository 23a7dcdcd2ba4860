'use strict';

// Replicates the revisions of an RxDB collection that the server has lost, as in a restore.
// An ordinary update would get a new revision id, which other devices would take for a conflict.

const { deepEqual } = require('rxdb');
const { couchDBDocToRxDocData, couchSwapPrimaryToId } = require('rxdb/plugins/replication-couchdb');
const { formatRevision, parseRevision } = require('./purge-diff');
const { toServerForm } = require('./rxdb-decisions');
const { SUBSTITUTE_PREFIX, computeServerDigests, descendsFrom, parseDownload } = require('./rxdb-downloads');

/**
 * @typedef {import('./rxdb-store').RxDbStore} RxDbStore
 * @typedef {import('./rxdb-uploads').Write} Write
 */

/** Returns whether the server lacks the base of `write`, and has no revision that conflicts with it. @param {Write} write */
function hasLostBase({ entry: { record: { base } }, winner }) {
  return Boolean(base) && (!winner || (winner._revisions.start < parseRevision(base.rev).start && Boolean(descendsFrom(base, winner._rev))));
}

/**
 * Returns the document for `new_edits=false`: the lost base of `write`, or its edit.
 *
 * @param {RxDbStore} store @param {Write} write @param {any} update The document for an ordinary update.
 */
async function createResend(store, { entry: { digest, record: { base } }, winner, pushRow }, update) {
  const { start, ids: [baseHash] } = parseRevision(base.rev);
  const lostCount = winner ? start - winner._revisions.start : Infinity;
  const lostHashes = [baseHash, ...base.ancestors].slice(0, lostCount);
  const hashes = [...lostHashes, ...winner?._revisions.ids ?? []];
  const withHistory = (doc, _revisions) => ({ ...doc, _rev: formatRevision(_revisions), _revisions });
  if (digest !== base.digest) return withHistory(update, { start: start + 1, ids: [createHash(), ...hashes] });

  const plainDoc = base.isEmpty ? { _id: update._id, _deleted: true } : couchSwapPrimaryToId(store.primaryPath, omitAttachments(pushRow.newDocumentState));
  const mergedDoc = winner && !winner._deleted && !plainDoc._deleted ? await restoreOmittedMembers(store, plainDoc, winner) : plainDoc;
  const hasOriginalParent = !winner || base.ancestors[lostCount - 1] === winner._revisions.ids[0];
  for (const doc of new Set([plainDoc, mergedDoc])) {
    const { serverDigest, attachmentDigest } = await computeServerDigests(store, doc);
    if (serverDigest !== base.serverDigest || attachmentDigest !== base.attachmentDigest) continue;
    return withHistory(doc, { start, ids: [hasOriginalParent ? baseHash : toSubstitute(baseHash), ...hashes.slice(1)] });
  }
  return withHistory(mergedDoc, { start, ids: [toSubstitute(baseHash), ...hashes.slice(1)] });
}

/** Adds to `doc` what the local form of `winner` omits: its attachments, and the members that a modifier drops. @param {RxDbStore} store */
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

/** A revision that differs from the original needs its own id. It loses against the original, which another store may still resend. @param {string} hash */
function toSubstitute(hash) {
  return SUBSTITUTE_PREFIX + hash.slice(SUBSTITUTE_PREFIX.length);
}

function createHash() {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, '0')).join('');
}

module.exports = { createResend, hasLostBase };
