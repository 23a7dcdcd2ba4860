'use strict';

// A PouchDB and an RxDB device behind one interface. Both store in IndexedDB, so this runs in a browser.

/* global PouchDB */
const { createRxDatabase, defaultConflictHandler } = require('rxdb');
const { replicateCouchDB } = require('rxdb/plugins/replication-couchdb');
const { getRxStorageDexie } = require('rxdb/plugins/storage-dexie');
const { followPouchDbPurges } = require('../../clients/node/pouchdb');
const { followRxDbPurges } = require('../../clients/node/rxdb');

/** Returns a `fetch` that awaits `onResponse` before it returns the response to a URL that contains `path`. */
function observeResponses(sendRequest, path, onResponse) {
  return async (url, init) => {
    const response = await sendRequest(url, init);
    if (!url.includes(path)) return response;
    const text = await response.text();
    await onResponse();
    return new Response(text, response);
  };
}

/** Returns a modifier of RxDB that maps each attachment. The content of an attachment is its name. */
function createAttachmentModifier(mapAttachment) {
  return (doc) => ({ ...doc, _attachments: Object.fromEntries(Object.entries(doc._attachments ?? {}).map(([name, attachment]) => [name, mapAttachment(name, attachment)])) });
}

function createRxDbAttachment(name) {
  return { data: new Blob([name]), type: 'text/plain', length: name.length, digest: btoa(name) };
}

/** `helperOptions` has the `url` and the `fetch` of the sync too. */
async function createPouchDbDevice(name, helperOptions, { variant, afterDownload }) {
  const database = new PouchDB(name, { adapter: 'indexeddb', auto_compaction: variant % 2 === 0 });
  const follower = followPouchDbPurges(database, helperOptions);
  follower.cancel();
  await database.bulkDocs([{ _id: '_design/notes', _rev: `1-${'a'.repeat(32)}`, views: { last: { map: 'function (doc) { emit(doc.notes.at(-1)); }' } } }], { new_edits: false });
  const queryView = async () => (await database.query('notes/last')).rows.map(({ key }) => key).sort();
  let checkpoint;

  return {
    listLeaves: async (id) => (await database.get(id, { open_revs: 'all' }).catch(() => [])).flatMap(({ ok }) => ok ?? []),
    async writeDocument(id, parent, fields, hasScan) {
      // Each attachment has its own name, because a pull takes that of the winner for a conflict.
      const note = fields.notes.at(-1);
      const scan = hasScan && { _attachments: { [note]: { content_type: 'text/plain', data: btoa(note) } } };
      await database.put({ ...parent, ...fields, ...scan, _id: id });
      await queryView();
    },
    writeStaleDocument: (id, parent, fields) => database.put({ ...parent, ...fields }).then(() => true, (error) => ([409, 412].includes(error.status) ? false : Promise.reject(error))),
    async changeView() {
      const design = await database.get('_design/notes');
      await database.put({ ...design, views: { last: { map: `function (doc) { emit(doc.notes.at(-1), '${design._rev}'); }` } } });
    },
    async addScan(parent, name) {
      await database.put({ ...parent, _attachments: { ...parent._attachments, [name]: { content_type: 'text/plain', data: btoa(name) } } });
      await queryView();
    },
    async sync() {
      const server = new PouchDB(helperOptions.url, { skip_setup: true, fetch: observeResponses(helperOptions.fetch, '_bulk_get', () => afterDownload(follower.checkPurges)) });
      const push = database.replicate.to(server, { checkpoint, filter: ({ _id }) => !_id.startsWith('_design/') });
      await push.on('denied', helperOptions.onDenied);
      await database.replicate.from(server, { checkpoint });
      checkpoint = undefined;
    },
    resetCheckpoint: () => { checkpoint = false; },
    checkPurges: follower.checkPurges,
    close: async () => {},
    async findDefects() {
      const defects = [];
      const docs = (await database.allDocs({ include_docs: true })).rows.map(({ doc }) => doc).filter(({ _id }) => !_id.startsWith('_design/'));
      if (docs.some((doc) => doc._deleted || !doc.notes)) return ['allDocs lists a tombstone'];
      if (String(await queryView()) !== String(docs.map(({ notes }) => notes.at(-1)).sort())) defects.push('the view differs from the documents');
      for (const leaf of (await Promise.all(docs.map(({ _id }) => this.listLeaves(_id)))).flat()) {
        const [note] = Object.keys(leaf._attachments ?? {});
        if (note && await (await database.getAttachment(leaf._id, note, { rev: leaf._rev })).text() !== note) defects.push(`${leaf._rev} has a wrong attachment`);
      }
      return defects;
    },
  };
}

async function createRxDbDevice(name, helperOptions, { variant, hasAttachments, onConflict, afterDownload }) {
  const database = await createRxDatabase({ name, storage: getRxStorageDexie(), multiInstance: false });
  const properties = { id: { type: 'string', maxLength: 100 }, patient: { type: 'string' }, notes: { type: 'array' }, isInvalid: { type: 'boolean' } };
  const prefersDevice = variant % 4 >= 2;
  const conflictHandler = {
    isEqual: defaultConflictHandler.isEqual,
    resolve(conflict) {
      onConflict(conflict.newDocumentState, conflict.realMasterState, prefersDevice);
      return prefersDevice ? conflict.newDocumentState : conflict.realMasterState;
    },
  };
  const { records } = await database.addCollections({ records: { schema: { version: 0, primaryKey: 'id', type: 'object', properties, ...hasAttachments && { attachments: {} } }, conflictHandler } });
  let replication;
  let follower;

  function createFollower(autoStart) {
    const { url, fetch } = helperOptions;
    const pull = hasAttachments ? { modifier: createAttachmentModifier(createRxDbAttachment) } : {};
    const push = hasAttachments ? { modifier: createAttachmentModifier((scanName, { data }) => (data ? { content_type: 'text/plain', data: btoa(scanName) } : { stub: true })) } : {};
    const state = replicateCouchDB({ replicationIdentifier: name, collection: records, url: `${url}/`, fetch, live: variant % 2 === 0, autoStart, pull, push, retryTime: 10 });
    const { checkPurges, cancel } = followRxDbPurges(state, helperOptions);
    cancel();
    return { replication: state, checkPurges };
  }

  function createReplication(autoStart) {
    follower = createFollower(autoStart);
    ({ replication } = follower);
    // The helper has recorded the response at this point. The check of another tab does not wait for the pull.
    replication.fetch = observeResponses(replication.fetch, 'feed=normal', () => afterDownload(() => createFollower(false).checkPurges()));
  }

  createReplication(false);
  return {
    listLeaves: (id) => records.storageInstance.findDocumentsById([id], true),
    async writeDocument(id, parent, { _deleted, ...fields }) {
      const previous = (await this.listLeaves(id))[0];
      const { error } = await records.storageInstance.bulkWrite([{ previous, document: { id, ...fields, _deleted: Boolean(_deleted), _attachments: parent && !_deleted ? previous._attachments : {}, _meta: previous?._meta } }], 'test');
      if (error.length > 0) throw new Error(`the write of ${id} returned status ${error[0].status}`);
    },
    async writeStaleDocument(id, previous, fields) {
      return (await records.storageInstance.bulkWrite([{ previous, document: { ...previous, ...fields } }], 'test')).error.length === 0;
    },
    async addScan(previous, scanName) {
      await records.storageInstance.bulkWrite([{ previous, document: { ...previous, _attachments: { ...previous._attachments, [scanName]: createRxDbAttachment(scanName) } } }], 'test');
    },
    changeView: async () => {},
    async sync() {
      await replication.cancel();
      createReplication(true);
      // RxDB also reports that its pull and its push have written the same state, which is harmless.
      const failure = new Promise((_, reject) => replication.error$.subscribe((error) => error.parameters?.writeError?.status === 409 || reject(error)));
      await Promise.race([replication.awaitInSync(), failure]).finally(async () => {
        await replication.cancel();
        await Promise.all(Object.values(replication.internalReplicationState.streamQueue));
      });
    },
    async resetCheckpoint() {
      await replication.remove();
      createReplication(false);
    },
    checkPurges: () => follower.checkPurges(),
    findDefects: async () => [],
    close: () => database.close(),
  };
}

module.exports = { deviceFactories: { pouchdb: createPouchDbDevice, rxdb: createRxDbDevice } };
