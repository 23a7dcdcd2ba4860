'use strict';

// Works around the defects of PouchDB 9's `indexeddb` adapter that stop a push without an error.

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

module.exports = { indexWrittenAttachments, tolerateRemovedRevisions };
