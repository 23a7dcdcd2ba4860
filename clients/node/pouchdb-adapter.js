'use strict';

// Works around the defects of PouchDB 9's `indexeddb` adapter that stop a push without an error, and one of its replicator.

const { awaitRequest, indexAttachments, listLeaves, runTransaction } = require('./pouchdb-store');

/** With `latest`, the adapter never answers for a revision that was removed after a push listed it. @param {any} database */
function tolerateRemovedRevisions(database) {
  const getDocument = database._get;
  database._get = (id, options, callback) => {
    if (!options.latest || !options.rev) return getDocument.call(database, id, options, callback);
    runTransaction(database, 'readonly', (docs) => awaitRequest(docs.get(id))).then((record) => {
      const descendsFromRev = (node) => node && (node.rev === options.rev || descendsFromRev(node.parent));
      getDocument.call(database, id, { ...options, latest: false, rev: (record && listLeaves(record).find(descendsFromRev)?.rev) ?? options.rev }, callback);
    }, callback);
  };
}

/** The adapter never answers for an attachment of a revision that did not win when it was written. @param {any} database @param {(error: Error) => void} onError */
function indexWrittenAttachments(database, onError) {
  const writeDocs = database._bulkDocs;
  database._bulkDocs = (request, options, callback) => writeDocs.call(database, request, options, (error, results) => {
    const ids = new Set(error ? [] : request.docs.filter(({ _id, _attachments }) => _id && _attachments).map(({ _id }) => _id));
    if (ids.size === 0) return callback(error, results);
    runTransaction(database, 'readwrite', async (docs) => {
      for (const record of await Promise.all([...ids].map((id) => awaitRequest(docs.get(id))))) {
        if (record && indexAttachments(record, Object.keys(record.revs))) docs.put(record);
      }
    }).catch(onError).finally(() => callback(null, results));
  });
}

/**
 * A pull gives a conflict the attachment bytes of the server's winner, which would survive the purge of that winner.
 *
 * @param {any} database @param {(ids: string[]) => Promise<void>} refetchLeaves
 */
function correctPulledAttachments(database, refetchLeaves) {
  const writeDocs = database._bulkDocs;
  database._bulkDocs = (request, options, callback) => {
    const attachments = options.new_edits ? [] : request.docs.flatMap(({ _id: id, _attachments = {} }) => (
      Object.values(_attachments).filter(({ data, digest }) => data instanceof Blob && digest).map((attachment) => ({ id, attachment, serverDigest: attachment.digest }))));
    writeDocs.call(database, request, options, (error, results) => {
      // The adapter has replaced each digest with that of the bytes.
      const ids = new Set(error ? [] : attachments.filter(({ attachment, serverDigest }) => attachment.digest !== serverDigest).map(({ id }) => id));
      if (ids.size === 0) return callback(error, results);
      refetchLeaves([...ids]).catch(() => {}).then(() => callback(null, results));
    });
  };
}

module.exports = { correctPulledAttachments, indexWrittenAttachments, tolerateRemovedRevisions };
