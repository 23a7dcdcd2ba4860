'use strict';

// Derives the attachments of an upload from two records: the attachments of the base, and the removals of the application.
// RxDB's replication state shows neither after a conflict, a lost response or a restore.

const { describeAttachment, getBody, holdsAttachment } = require('./rxdb-store');

/**
 * @typedef {import('./rxdb-store').RxDbStore} RxDbStore
 * @typedef {import('./rxdb-uploads').Write} Write
 *
 * @typedef {object} AttachmentChanges
 * @property {Record<string, any>} localAttachments They have passed the push modifier.
 * @property {string[]} removedNames
 */

/**
 * Returns the removals in the document of `write` that apply to its winner, as pairs of a name and its hash.
 *
 * @param {RxDbStore} store @param {Write} write @param {boolean} isBaseLost @returns {Promise<[string, string][]>}
 */
async function listRemovals(store, { entry: { doc, record }, winner }, isBaseLost) {
  const { base, obsoleteRemovals } = record;
  const removals = doc._meta.purgedbRemovals;
  if (!removals || !base) return [];
  const pairs = await Promise.all(Object.keys(winner?._attachments ?? {}).map(async (name) => [name, await store.hashAttachmentName(name)]));
  // Any other attachment with that name is a later one of another client.
  const wasHeld = (name, nameHash) => holdsAttachment(record, nameHash) && (isBaseLost || base.serverAttachments?.[nameHash] === winner._attachments[name].digest);
  return pairs.filter(([name, nameHash]) => removals[nameHash] && removals[nameHash] !== obsoleteRemovals?.[nameHash] && wasHeld(name, nameHash));
}

/** Returns the removals that must not apply once the conflicting winner of `write` is the base. @param {RxDbStore} store @param {Write} write */
async function findObsoleteRemovals(store, write) {
  const validHashes = (await listRemovals(store, write, false)).map(([, nameHash]) => nameHash);
  const removals = Object.entries(write.entry.doc._meta.purgedbRemovals ?? {}).filter(([nameHash]) => !validHashes.includes(nameHash));
  return removals.length > 0 ? Object.fromEntries(removals) : undefined;
}

/**
 * Each local attachment that `serverAttachments` lacks or precedes has its data. RxDB omits that if its replication state has the digest.
 *
 * @param {RxDbStore} store @param {Write} write @param {Record<string, any> | undefined} serverAttachments @param {boolean} isBaseLost
 * @returns {Promise<AttachmentChanges>}
 */
async function findAttachmentChanges(store, write, serverAttachments = {}, isBaseLost) {
  const { entry: { id, doc, record: { base } }, pushRow } = write;
  if (pushRow.newDocumentState._deleted) return { localAttachments: {}, removedNames: [] };
  const localAttachments = pushRow.newDocumentState._attachments ?? {};
  const loaded = [];
  for (const [name, attachment] of Object.entries(store.hasAttachments ? doc._attachments : {})) {
    if (!Object.hasOwn(localAttachments, name) || localAttachments[name].data !== undefined) continue;
    const nameHash = await store.hashAttachmentName(name);
    const isStored = Object.hasOwn(serverAttachments, name)
      && (!base || base.localAttachments?.[nameHash] === describeAttachment(attachment))
      && (!isBaseLost || base.serverAttachments?.[nameHash] === serverAttachments[name].digest);
    if (!isStored) loaded.push([name, { ...attachment, data: await store.documentStorage.getAttachmentData(id, name, attachment.digest) }]);
  }
  return {
    localAttachments: { ...localAttachments, ...loaded.length > 0 && await encodeAttachments(store, doc, Object.fromEntries(loaded)) },
    removedNames: (await listRemovals(store, write, isBaseLost)).map(([name]) => name),
  };
}

/** Returns `attachments` of `doc` after the push modifier. @param {RxDbStore} store @param {any} doc @param {Record<string, any>} attachments */
async function encodeAttachments(store, doc, attachments) {
  const state = structuredClone({ ...getBody(doc), _deleted: false, _attachments: { ...doc._attachments, ...attachments } });
  const serverForm = await store.replication.push.modifier?.(state) ?? state;
  return Object.fromEntries(Object.entries(serverForm._attachments ?? {}).filter(([name]) => Object.hasOwn(attachments, name)));
}

/** Returns `serverAttachments` with `changes`. @param {Record<string, any> | undefined} serverAttachments @param {AttachmentChanges} changes */
function mergeAttachments(serverAttachments = {}, { localAttachments, removedNames }) {
  // A resend would store RxDB's digest instead of the MD5 of the data.
  const omitLocalDigest = (attachment) => (attachment.data === undefined ? attachment : { ...attachment, digest: undefined });
  return Object.fromEntries([
    ...Object.entries(serverAttachments).filter(([name]) => !removedNames.includes(name) || Object.hasOwn(localAttachments, name)),
    ...Object.entries(localAttachments).filter(([name, { data }]) => data !== undefined || !Object.hasOwn(serverAttachments, name))
      .map(([name, attachment]) => [name, omitLocalDigest(attachment)]),
  ]);
}

module.exports = { findAttachmentChanges, findObsoleteRemovals, mergeAttachments };
