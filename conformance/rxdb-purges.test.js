'use strict';

// The purge helper of RxDB after refusals, faults and restores.

const assert = require('node:assert/strict');
const crypto = require('node:crypto');
const { test } = require('node:test');
const { setTimeout: sleep } = require('node:timers/promises');
const { addRxPlugin, createRevision: createRxDbRevision, defaultConflictHandler, now } = require('rxdb');
const { RxDBAttachmentsPlugin } = require('rxdb/plugins/attachments');
const { RxDBMigrationSchemaPlugin } = require('rxdb/plugins/migration-schema');
const { getRxStorageLocalstorage } = require('rxdb/plugins/storage-localstorage');
const { getRxStorageMemory } = require('rxdb/plugins/storage-memory');
const { wrappedValidateAjvStorage } = require('rxdb/plugins/validate-ajv');
const { computeMd5 } = require('../clients/node/md5');
const { followRxDbPurges } = require('../clients/node/rxdb');
const { RxDbStore } = require('../clients/node/rxdb-store');
const { Database, createDatabase, createLeaf, createRevision } = require('./client');
const { createBackupActions, createRxDbDevice, defineTest, saveOrder, waitUntil } = require('./device-fixtures');

/** Makes the server store an upload as it does at feature level 6. */
function omitCreationTokens(init) {
  return { ...init, body: init.body.replace(/,"_creation_token":"[^"]*"/g, '') };
}

/** Returns a device whose checks run only on request. */
async function createDevice(context, clinic, settings) {
  const { records, sendRequest, startReplication, waitForFeeds } = await createRxDbDevice(context, clinic, settings);
  const device = {
    records,
    sendRequest,
    startReplication,
    waitForFeeds,
    deniedIds: new Set(),
    startSync({ isAwaited = true, ...options } = {}) {
      device.replication = startReplication({ retryTime: 20, ...options });
      device.follower = followRxDbPurges(device.replication, { deviceName: 'tablet', onDenied: ({ id }) => device.deniedIds.add(id) });
      device.follower.cancel();
      return isAwaited && device.replication.awaitInSync();
    },
    async syncOnce(options) {
      await device.startSync(options);
      await device.replication.cancel();
    },
    /** Also waits for the uploads that the check starts. */
    async syncWithCheck(options) {
      await device.startSync(options);
      await device.runCheck();
      await device.replication.awaitInSync();
      await device.replication.cancel();
    },
    /** Returns whether the check was confirmed. */
    async runCheck() {
      await device.follower.checkPurges();
      const [{ started_at: startedAt, confirmed_at: confirmedAt }] = (await clinic.fetchJson('GET', '/_devices')).devices;
      return startedAt === confirmedAt;
    },
    /** Syncs until the server has stored an upload, whose response does not arrive. */
    async loseResponse({ omitsToken = false, ...options } = {}) {
      const { promise, resolve } = createDeferred();
      let isOffline = false;
      device.startSync({
        ...options,
        async fetch(url, init) {
          if (isOffline) throw new TypeError('the device is offline');
          const isUpload = url.includes('_bulk_docs');
          isOffline = isUpload;
          const response = await sendRequest(url, isUpload && omitsToken ? omitCreationTokens(init) : init);
          // The body of a pending pull can report the upload before its response arrives.
          await response.clone().arrayBuffer();
          if (isUpload) resolve();
          if (isOffline) throw new TypeError('the device is offline');
          return response;
        },
      });
      await promise;
      await device.replication.cancel();
    },
    setNote: (id, note) => records.incrementalUpsert({ id, note }),
    getNote: async (id) => (await records.findOne(id).exec())?.note,
  };
  return device;
}

function createDeferred() {
  const deferred = {};
  deferred.promise = new Promise((resolve) => { deferred.resolve = resolve; });
  return deferred;
}

async function listNotes(clinic) {
  return (await clinic.fetchJson('GET', '/_all_docs?include_docs=true')).rows.map(({ doc }) => doc.note);
}

function defineValidation(database) {
  const source = 'function (doc) { if (doc.note === "forbidden") throw { forbidden: "no" }; if (doc.note === "unauthorized") throw { unauthorized: "no" }; if (doc.note === "exception") doc.absent.length; }';
  return database.fetchJson('PUT', '/_design/rules', { validate_doc_update: source });
}

for (const note of ['forbidden', 'unauthorized', 'exception', 'unpaired \ud800']) {
  defineTest(`RxDB keeps and reports the write ${JSON.stringify(note)}, and uploads the next one`, async ({ context, database, clinic }) => {
    await defineValidation(database);
    await clinic.fetchJson('POST', '/_bulk_docs', { docs: [{ _id: 'c1:1', note: 'first' }, { _id: 'c1:purged' }] });
    const device = await createDevice(context, clinic);
    await device.syncOnce();
    await device.records.bulkUpsert([{ id: 'c1:1', note }, { id: 'c1:2', note: 'other' }]);
    await database.fetchJson('POST', '/_purge', { 'c1:purged': '*' });

    await device.startSync();

    assert.equal(await device.runCheck(), true);
    assert.deepEqual([[...device.deniedIds], await device.getNote('c1:1'), await device.records.count().exec()], [['c1:1'], note, 2]);
    await device.setNote('c1:1', 'valid');
    await device.replication.awaitInSync();
    assert.deepEqual(await listNotes(clinic), ['valid', 'other']);
  });
}

defineTest('RxDB resolves a refused edit against a later revision of the server', async ({ context, database, clinic }) => {
  await defineValidation(database);
  const { rev } = await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
  const device = await createDevice(context, clinic);
  await device.startSync();
  await device.setNote('c1:1', 'forbidden');
  await waitUntil(() => device.deniedIds.size > 0);
  await device.waitForFeeds(1);

  await clinic.fetchJson('PUT', '/c1:1', { _rev: rev, note: 'later' });

  await waitUntil(async () => await device.getNote('c1:1') === 'later');
});

defineTest('RxDB purges while its uploads get 403, and then uploads only the valid edit', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:purged', { note: 'secret' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await device.records.bulkUpsert([{ id: 'c1:purged', note: 'secret edit' }, { id: 'c1:valid', note: 'valid' }]);
  let mayWrite = false;
  const sync = device.startSync({ fetch: async (url, init) => (mayWrite || !url.includes('_bulk_docs') ? device.sendRequest(url, init) : new Response('{}', { status: 403 })) });
  await waitUntil(() => device.deniedIds.size === 2);
  await database.fetchJson('POST', '/_purge', { 'c1:purged': '*' });

  assert.equal(await device.runCheck(), true);

  assert.equal(await device.getNote('c1:purged'), undefined);
  mayWrite = true;
  await sync;
  assert.deepEqual(await listNotes(clinic), ['valid']);
});

defineTest('RxDB keeps the unsent deletions of a paused replication', async ({ context, database, clinic }) => {
  await clinic.fetchJson('POST', '/_bulk_docs', { docs: [{ _id: 'c1:purged' }, { _id: 'c1:deleted', note: 'deleted' }] });
  const device = await createDevice(context, clinic);
  await device.startSync();
  await device.replication.pause();
  await device.records.bulkRemove(['c1:deleted']);
  await database.fetchJson('POST', '/_purge', { 'c1:purged': '*' });

  await device.runCheck();
  await device.replication.start();

  assert.deepEqual(await device.records.storageInstance.findDocumentsById(['c1:purged'], true), []);
  await waitUntil(async () => (await listNotes(clinic)).length === 0);
});

defineTest('RxDB does not write a purged document back after a lost response or a reset checkpoint', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:downloaded', { note: 'secret' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await device.setNote('c1:uploaded', 'secret');
  await device.loseResponse({ omitsToken: true });
  await device.replication.remove();
  await database.fetchJson('POST', '/_purge', { 'c1:downloaded': '*', 'c1:uploaded': '*' });

  await device.startSync();

  // The server cannot prove that it had stored the upload.
  assert.equal(await device.runCheck(), false);
  assert.deepEqual([await listNotes(clinic), await device.getNote('c1:downloaded'), await device.getNote('c1:uploaded'), [...device.deniedIds]], [[], undefined, 'secret', ['c1:uploaded']]);
  await device.replication.remove();
  await device.setNote('c1:uploaded', 'secret edit');
  await device.startSync();
  assert.deepEqual([await device.runCheck(), await listNotes(clinic)], [false, []]);
  await device.records.bulkRemove(['c1:uploaded']);
  await device.replication.awaitInSync();
  assert.equal(await device.runCheck(), true);
  assert.deepEqual([(await clinic.fetchJson('GET', '/_changes')).results, await device.records.storageInstance.findDocumentsById(['c1:downloaded', 'c1:uploaded'], true)], [[], []]);
});

defineTest('RxDB removes a purged upload without a response', async ({ context, database, clinic }) => {
  const device = await createDevice(context, clinic);
  await device.setNote('c1:1', 'secret');
  await device.loseResponse();
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });

  await device.startSync();

  assert.deepEqual([await device.runCheck(), await device.getNote('c1:1'), await listNotes(clinic)], [true, undefined, []]);
});

defineTest('RxDB removes an edit of a purged upload without a response, but not a later creation', async ({ context, database, clinic }) => {
  const device = await createDevice(context, clinic);
  // The helper tells an edit from a creation only once it has started.
  await device.syncOnce();
  await device.records.bulkInsert([{ id: 'c1:edited', note: 'secret' }, { id: 'c1:recreated', note: 'secret' }]);
  await device.loseResponse();
  await device.setNote('c1:edited', 'secret edit');
  await device.records.bulkRemove(['c1:recreated']);
  await device.records.insert({ id: 'c1:recreated', note: 'valid' });
  await database.fetchJson('POST', '/_purge', { 'c1:edited': '*', 'c1:recreated': '*' });

  await device.startSync();
  await device.runCheck();

  assert.deepEqual([await device.getNote('c1:edited'), await device.getNote('c1:recreated')], [undefined, 'valid']);
});

defineTest('RxDB removes a purged upload without a response that a check has seen on the server', async ({ context, database, clinic }) => {
  const device = await createDevice(context, clinic);
  await device.setNote('c1:1', 'secret');
  await device.loseResponse();
  await device.startSync({ pull: undefined, push: { modifier: () => null } });
  await device.runCheck();
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });

  assert.deepEqual([await device.runCheck(), await device.getNote('c1:1')], [true, undefined]);
});

defineTest('RxDB uploads an edit after a lost response or a reset checkpoint', async ({ context, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await device.setNote('c1:1', 'second');
  await device.loseResponse();

  await device.setNote('c1:1', 'third');
  await device.syncOnce();
  assert.deepEqual(await listNotes(clinic), ['third']);

  await device.replication.remove();
  await device.setNote('c1:1', 'fourth');
  await device.syncOnce();
  assert.deepEqual(await listNotes(clinic), ['fourth']);
});

defineTest('after a restore, RxDB removes a purged revision and keeps a document that was created again', async ({ context, database, clinic }) => {
  await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('c1:named', 'ca', { note: 'secret' }), createLeaf('c1:again', 'a')] });
  await database.fetchJson('POST', '/_purge', { 'c1:again': '*' });
  const device = await createDevice(context, clinic);
  const { createBackup, restoreBackup } = await createBackupActions(context, database);
  await createBackup();
  await clinic.fetchJson('PUT', '/c1:again', { note: 'valid' });
  await device.syncOnce();
  await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('c1:named', 'ba')] });
  await database.fetchJson('POST', '/_purge', { 'c1:named': [createRevision(2, 'c')] });
  await restoreBackup();
  await device.setNote('c1:named', 'secret edit');

  await device.startSync();

  assert.equal(await device.runCheck(), false);
  assert.deepEqual([await listNotes(clinic), await device.getNote('c1:named'), await device.getNote('c1:again'), [...device.deniedIds]], [[], undefined, 'valid', ['c1:again']]);
  await device.records.bulkRemove(['c1:again']);
  assert.equal(await device.runCheck(), true);
});

defineTest('RxDB resends what a restore has removed', async ({ context, database, clinic }) => {
  const { rev } = await clinic.fetchJson('PUT', '/c1:1', { note: 'in the backup' });
  const { createBackup, restoreBackup } = await createBackupActions(context, database);
  await createBackup();
  await clinic.fetchJson('PUT', '/c1:1', { _rev: rev, note: 'after the backup' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await device.records.bulkUpsert([{ id: 'c1:1', note: 'edited' }, { id: 'c1:2', note: 'created' }]);
  await device.syncOnce();
  await device.runCheck();
  await restoreBackup();

  await device.startSync();
  await device.runCheck();

  await waitUntil(async () => String(await listNotes(clinic)) === 'edited,created');
  assert.equal(await device.getNote('c1:1'), 'edited');
});

defineTest('RxDB applies the deletion of a document that it has received and not yet stored', async ({ context, clinic }) => {
  const device = await createDevice(context, clinic);
  const upload = createDeferred();
  const feedRows = [];
  await device.startSync({
    async fetch(url, init) {
      if (url.includes('_bulk_docs')) await upload.promise;
      const response = await device.sendRequest(url, init);
      if (url.includes('longpoll')) feedRows.push(...(await response.clone().json()).results);
      return response;
    },
  });
  await device.waitForFeeds(1);
  await clinic.fetchJson('PUT', '/c1:first', {});
  await waitUntil(async () => (await device.records.findOne('c1:first').exec()) !== null);
  // RxDB stores no pull during a push.
  await device.setNote('c1:pushed', 'valid');
  const { rev } = await clinic.fetchJson('PUT', '/c1:1', { note: 'deleted' });
  await waitUntil(() => feedRows.some(({ id }) => id === 'c1:1'));
  await clinic.fetchJson('DELETE', `/c1:1?rev=${rev}`);
  await waitUntil(() => feedRows.some(({ deleted }) => deleted));
  await clinic.fetchJson('PUT', '/c1:last', { note: 'last' });
  await waitUntil(() => feedRows.some(({ id }) => id === 'c1:last'));

  upload.resolve();

  await waitUntil(() => device.getNote('c1:last'));
  assert.equal(await device.getNote('c1:1'), undefined);
});

defineTest('RxDB reports the edit of a document that it may not read, and uploads the others', async ({ context, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:blocked', { note: 'first' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await device.records.bulkUpsert([{ id: 'c1:blocked', note: 'edit' }, { id: 'c1:other', note: 'other' }]);

  await device.syncOnce({
    async fetch(url, init) {
      const response = await device.sendRequest(url, init);
      if (!url.includes('_bulk_get')) return response;
      const { results } = await response.json();
      return Response.json({ results: results.map((row) => (row.id === 'c1:blocked' ? { id: row.id, docs: [{ error: { error: 'forbidden', reason: 'held' } }] } : row)) });
    },
  });

  assert.deepEqual([await listNotes(clinic), [...device.deniedIds]], [['first', 'other'], ['c1:blocked']]);
});

defineTest('RxDB purges the state of a former identifier, and a record that changes during the removal', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'secret' });
  const device = await createDevice(context, clinic);
  await device.startSync({ replicationIdentifier: 'former' });
  const formerStates = device.replication.metaInstance;
  await device.replication.pause();
  await device.startSync();
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });
  const store = new RxDbStore(device.replication);
  const entries = await store.loadEntries(['c1:1']);
  await store.updateRecords(['c1:1'], ({ record }) => { record.uploads = []; });

  await store.replaceDocuments(entries, new Map());

  assert.deepEqual([(await store.loadEntries(['c1:1']))[0].record, await formerStates.findDocumentsById(['c1:1|0'], true)], [{}, []]);
});

defineTest('RxDB uploads an edit from before it had the helper, although its id has an earlier purge', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'secret' });
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });
  await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
  const device = await createDevice(context, clinic);
  await device.startReplication({ live: false }).awaitInSync();
  await device.setNote('c1:1', 'valid');

  await device.syncOnce();

  assert.deepEqual([await listNotes(clinic), [...device.deniedIds]], [['valid'], []]);
});

defineTest('RxDB keeps the creations from before it had the helper under purged ids, and removes an edit', async ({ context, database, clinic }) => {
  const ids = ['c1:edited', 'c1:sent', 'c1:unsent'];
  await clinic.fetchJson('POST', '/_bulk_docs', { docs: ids.map((_id) => ({ _id, note: 'secret' })) });
  const device = await createDevice(context, clinic);
  await device.startReplication({ live: false }).awaitInSync();
  await device.records.bulkRemove(['c1:sent']);
  await device.startReplication({ live: false }).awaitInSync();
  await device.records.bulkRemove(['c1:unsent']);
  for (const id of ids) await device.setNote(id, id);
  await database.fetchJson('POST', '/_purge', Object.fromEntries(ids.map((id) => [id, '*'])));

  await device.startSync();

  assert.deepEqual([await device.runCheck(), await listNotes(clinic)], [false, []]);
  assert.deepEqual([await Promise.all(ids.map(device.getNote)), [...device.deniedIds].sort()], [[undefined, ...ids.slice(1)], ids.slice(1)]);
});

defineTest('RxDB purges with a replication that is not live', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'secret' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });

  followRxDbPurges(device.startReplication({ live: false }));

  await waitUntil(async () => await device.getNote('c1:1') === undefined);
});

defineTest('RxDB keeps no purged or erased body in a tombstone', async ({ context, database, clinic }) => {
  const docs = [createLeaf('c1:purged', 'ca', { note: 'secret 1' }), createLeaf('c1:purged', 'ba', { _deleted: true }), createLeaf('c1:erased', 'a', { note: 'secret 2' })];
  await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await database.fetchJson('POST', '/_purge', { 'c1:purged': [createRevision(2, 'c')] });
  await clinic.fetchJson('DELETE', `/c1:erased?rev=${createRevision(1, 'a')}`);
  await saveOrder(clinic, undefined, { selector: { note: 'secret 2' } });
  await device.startSync();

  assert.equal(await device.runCheck(), true);

  const ids = ['c1:purged', 'c1:erased'];
  const rows = [await device.records.storageInstance.findDocumentsById(ids, true), await device.replication.metaInstance.findDocumentsById(ids.map((id) => `${id}|0`), true)];
  assert.doesNotMatch(JSON.stringify(rows), /secret/);
  await device.setNote('c1:purged', 'new');
  await device.replication.awaitInSync();
  assert.deepEqual(await listNotes(clinic), ['new']);
});

defineTest('RxDB does not upload a refused match after the release of its order', async ({ context, clinic }) => {
  const readReceipt = await saveOrder(clinic, undefined, { selector: { note: 'secret' } });
  const device = await createDevice(context, clinic);
  await device.setNote('c1:1', 'secret');
  await device.syncOnce();
  assert.equal(await device.runCheck(), false);

  await clinic.fetchJson('POST', `/_erasures/${(await readReceipt()).id}/release?confirm=true`, {});
  await device.replication.remove();
  await device.syncOnce();

  assert.deepEqual([await listNotes(clinic), await device.getNote('c1:1'), [...device.deniedIds]], [[], 'secret', ['c1:1']]);
});

defineTest('RxDB purges with modifiers that map the ids', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:pulled', { note: 'secret' });
  const device = await createDevice(context, clinic);
  const options = { pull: { modifier: (doc) => ({ ...doc, id: doc.id.slice(3) }) }, push: { modifier: (doc) => ({ ...doc, id: `c1:${doc.id}` }) } };
  await device.records.bulkInsert([{ id: 'pushed', note: 'secret' }, { id: 'kept', note: 'valid' }]);
  await device.syncOnce(options);
  await device.setNote('pushed', 'secret edit');
  await database.fetchJson('POST', '/_purge', { 'c1:pulled': '*', 'c1:pushed': '*' });

  await device.syncOnce(options);

  assert.equal(await device.runCheck(), true);
  assert.deepEqual([await listNotes(clinic), (await device.records.find().exec()).map(({ id }) => id)], [['valid'], ['kept']]);
});

defineTest('RxDB purges without a push, also what it pulled before it had the helper', async ({ context, database, clinic }) => {
  await clinic.fetchJson('POST', '/_bulk_docs', { docs: [{ _id: 'c1:earlier' }, { _id: 'c1:kept' }] });
  const device = await createDevice(context, clinic);
  await device.startReplication({ live: false, push: undefined }).awaitInSync();
  await clinic.fetchJson('PUT', '/c1:later', {});
  await device.startSync({ push: undefined });
  await database.fetchJson('POST', '/_purge', { 'c1:earlier': '*', 'c1:later': '*' });

  assert.equal(await device.runCheck(), true);

  assert.deepEqual((await device.records.find().exec()).map(({ id }) => id), ['c1:kept']);
});

for (const methodName of ['patch', 'incrementalPatch']) {
  defineTest(`RxDB refuses ${methodName} of a document that a check has removed`, async ({ context, database, clinic }) => {
    const device = await createDevice(context, clinic);
    await device.startSync();
    const doc = await device.records.insert({ id: 'c1:1', note: 'secret' });
    await device.replication.awaitInSync();
    await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });
    await device.runCheck();

    await assert.rejects(doc[methodName]({ note: 'secret edit' }));

    assert.deepEqual(await device.records.storageInstance.findDocumentsById(['c1:1'], true), []);
    await device.records.upsert({ id: 'c1:1', note: 'new' });
    await device.replication.awaitInSync();
    assert.deepEqual(await listNotes(clinic), ['new']);
  });
}

defineTest('RxDB keeps a creation over its unsent deletion of a purged document, and removes one that it uploaded', async ({ context, database, clinic }) => {
  await clinic.fetchJson('POST', '/_bulk_docs', { docs: [{ _id: 'c1:unsent', note: 'secret' }, { _id: 'c1:uploaded', note: 'secret' }] });
  const device = await createDevice(context, clinic);
  const createAgain = (id, note) => device.records.bulkRemove([id]).then(() => device.records.insert({ id, note }));
  await device.syncOnce();
  await createAgain('c1:uploaded', 'secret 2');
  await device.syncOnce();
  await device.setNote('c1:uploaded', 'secret edit');
  await createAgain('c1:unsent', 'valid');
  await database.fetchJson('POST', '/_purge', { 'c1:unsent': '*', 'c1:uploaded': '*' });

  await device.startSync();

  assert.equal(await device.runCheck(), false);
  assert.deepEqual([await device.getNote('c1:unsent'), await device.getNote('c1:uploaded'), [...device.deniedIds]], ['valid', undefined, ['c1:unsent']]);
});

defineTest('RxDB uploads an edit that reverts an upload without a response', async ({ context, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await device.setNote('c1:1', 'second');
  await device.loseResponse();
  await device.setNote('c1:1', 'first');

  await device.syncOnce();

  assert.deepEqual([await listNotes(clinic), await device.getNote('c1:1')], [['first'], 'first']);
});

const SCAN = { scan: { content_type: 'text/plain', data: btoa('scan') } };

defineTest('an edit of RxDB retains the attachments on the server, and a creation does not', async ({ context, clinic }) => {
  await clinic.fetchJson('POST', '/_bulk_docs', { docs: ['c1:edited', 'c1:created'].map((_id) => ({ _id, _attachments: SCAN })) });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await device.records.bulkRemove(['c1:created']);
  await device.records.bulkUpsert([{ id: 'c1:edited', note: 'edit' }, { id: 'c1:created', note: 'creation' }]);

  await device.syncOnce();

  const { rows } = await clinic.fetchJson('GET', '/_all_docs?include_docs=true');
  assert.deepEqual(rows.map(({ doc }) => [doc.note, '_attachments' in doc]), [['creation', false], ['edit', true]]);
});

defineTest('two RxDB devices resend the revisions that they can rebuild after a restore, and report the others', async ({ context, database, clinic }) => {
  const ids = ['c1:altered', 'c1:plain', 'c1:scan'];
  await clinic.fetchJson('POST', '/_bulk_docs', { docs: ids.map((_id) => ({ _id, note: '1', ..._id !== 'c1:plain' && { omitted: '1', _attachments: SCAN } })) });
  const readDocuments = () => Promise.all(ids.map((id) => clinic.fetchJson('GET', `/${id}?conflicts=true`)));
  const editDocuments = async (note) => clinic.fetchJson('POST', '/_bulk_docs', { docs: (await readDocuments()).map((doc) => ({ ...doc, note, ...doc._id === 'c1:altered' && { omitted: note } })) });
  const options = { pull: { modifier: ({ omitted, ...doc }) => doc } };
  const { createBackup, restoreBackup } = await createBackupActions(context, database);
  await createBackup();
  const [restored] = await readDocuments();
  const devices = [await createDevice(context, clinic), await createDevice(context, clinic, { name: `${database.name}-2` })];
  await editDocuments('2');
  for (const [index, device] of devices.entries()) await editDocuments(`${index + 3}`).then(() => device.syncOnce(options));
  const [, ...expected] = await readDocuments();
  await restoreBackup();

  for (const device of [...devices, devices[0]]) await device.syncWithCheck(options);

  assert.deepEqual(await readDocuments(), [restored, ...expected]);
  assert.deepEqual(await Promise.all(devices.map((device) => Promise.all(ids.map(device.getNote)))), [['3', '4', '4'], ['4', '4', '4']]);
  for (const device of devices) assert.deepEqual([...device.deniedIds], ['c1:altered']);
});

defineTest('RxDB sends no history without its content, and continues once another device has resent that', async ({ context, database, clinic }) => {
  const ids = ['c1:deleted', 'c1:edited', 'c1:unsent'];
  const replicateLeaves = (docs) => clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs });
  const scans = ids.map((id) => createLeaf(id, 'ba', { note: 'scan', _attachments: SCAN }));
  await replicateLeaves([...ids.map((id) => createLeaf(id, 'a', { note: 'first' })), createLeaf('c1:removed', 'a', { _attachments: SCAN })]);
  const { createBackup, restoreBackup } = await createBackupActions(context, database);
  await createBackup();
  await replicateLeaves([...scans, createLeaf('c1:removed', 'ba', { note: 'no scan' })]);
  const device = await createDevice(context, clinic, { conflictHandler: { ...defaultConflictHandler, resolve: ({ newDocumentState }) => newDocumentState } });
  await device.syncOnce();
  await device.setNote('c1:edited', 'edit');
  await device.syncOnce();
  const edited = await clinic.fetchJson('GET', '/c1:edited');
  await device.records.bulkUpsert(['c1:removed', 'c1:unsent'].map((id) => ({ id, note: 'unsent' })));
  await restoreBackup();

  await device.syncWithCheck();

  assert.deepEqual([await listNotes(clinic), [...device.deniedIds].sort()], [['first', 'first', 'unsent', 'unsent'], ['c1:deleted', 'c1:edited']]);
  assert.equal((await clinic.fetchJson('GET', '/c1:removed'))._attachments, undefined);
  assert.deepEqual(Object.keys(await clinic.fetchJson('POST', '/_revs_diff', Object.fromEntries(scans.map(({ _id, _rev }) => [_id, [_rev]])))).sort(), ids);
  await replicateLeaves([...scans, createLeaf('c1:deleted', 'cba', { _deleted: true })]);
  await device.syncWithCheck();
  assert.deepEqual([(await clinic.sendRequest('GET', '/c1:deleted')).status, await device.getNote('c1:deleted')], [404, undefined]);
  assert.deepEqual(await clinic.fetchJson('GET', '/c1:edited?conflicts=true'), edited);
});

/** Returns a live device. Its pulls get their responses on `deliverPull`, and its uploads after `upload.promise`. */
async function createDelayedDevice(context, clinic) {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  let pull;
  let isStreaming = false;
  await device.startSync({
    async fetch(url, init) {
      isStreaming ||= url.includes('longpoll') && !url.includes('since=now');
      const response = await device.sendRequest(url, init);
      if (url.includes('_bulk_docs')) await device.upload?.promise;
      if (url.includes('longpoll') && (await response.clone().json()).results.some(({ id }) => id === 'c1:1')) await (pull = createDeferred()).promise;
      return response;
    },
  });
  // RxDB answers the first response of its feed with a separate request.
  for (let index = 0; !isStreaming; index++) await clinic.fetchJson('PUT', `/c1:other-${index}`, {});
  await device.replication.awaitInSync();
  const waitForPull = () => waitUntil(() => pull);
  const getRecord = async () => (await new RxDbStore(device.replication).loadEntries(['c1:1']))[0].record;
  async function deliverPull() {
    await waitForPull();
    pull.resolve();
    pull = undefined;
  }
  return Object.assign(device, { waitForPull, deliverPull, getRecord });
}

for (const isDuringUpload of [false, true]) {
  defineTest(`RxDB ignores an earlier pull that arrives ${isDuringUpload ? 'during' : 'after'} an upload`, async ({ context, clinic }) => {
    const device = await createDelayedDevice(context, clinic);
    await device.setNote('c1:1', 'earlier');
    await device.waitForPull();
    await device.replication.awaitInSync();
    device.upload = createDeferred();
    await device.setNote('c1:1', 'later');
    await waitUntil(async () => (await listNotes(clinic)).includes('later'));
    if (isDuringUpload) await device.deliverPull().then(device.waitForPull);
    device.upload.resolve();
    await device.replication.awaitInSync();

    if (!isDuringUpload) await device.deliverPull().then(device.waitForPull);
    await device.replication.awaitInSync();

    assert.deepEqual([await device.getNote('c1:1'), (await device.getRecord()).base.rev], ['later', (await clinic.fetchJson('GET', '/c1:1'))._rev]);
  });
}

defineTest("RxDB records the pull of another client's edit that precedes the response to an upload", async ({ context, clinic }) => {
  const device = await createDelayedDevice(context, clinic);
  device.upload = createDeferred();
  await device.setNote('c1:1', 'own');
  await device.waitForPull();
  const { rev } = await clinic.fetchJson('PUT', '/c1:1', { ...await clinic.fetchJson('GET', '/c1:1'), note: 'other' });
  await device.deliverPull().then(device.deliverPull);
  await waitUntil(async () => (await device.getRecord()).downloads);

  device.upload.resolve();

  await waitUntil(async () => await device.getNote('c1:1') === 'other');
  assert.equal((await device.getRecord()).base.rev, rev);
});

defineTest('RxDB derives an edit from the pull that it stored as its replication ended', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:replaced', { note: 'secret' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await database.fetchJson('POST', '/_purge', { 'c1:replaced': '*' });
  await clinic.fetchJson('POST', '/_bulk_docs', { docs: [{ _id: 'c1:replaced', note: 'valid' }, { _id: 'c1:purged', note: 'secret' }] });
  const storage = device.records.storageInstance.originalStorageInstance;
  const { bulkWrite } = storage;
  storage.bulkWrite = (...writeArguments) => device.replication.cancel().then(() => Object.assign(storage, { bulkWrite }).bulkWrite(...writeArguments));
  device.startSync();
  await waitUntil(() => device.getNote('c1:purged'));
  await device.replication.remove();
  await device.records.bulkUpsert([{ id: 'c1:replaced', note: 'valid edit' }, { id: 'c1:purged', note: 'secret edit' }]);
  await database.fetchJson('POST', '/_purge', { 'c1:purged': '*' });

  await device.syncWithCheck();

  assert.deepEqual([await listNotes(clinic), await device.getNote('c1:replaced'), await device.getNote('c1:purged')], [['valid edit'], 'valid edit', undefined]);
});

defineTest('RxDB resends a document that the same database instance has lost', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'valid' });
  const emptyClinic = (await createDatabase(context, database.serverUrl, '?partitioned=true&q=1')).getPartition('c1');
  const device = await createDevice(context, clinic);
  await device.startSync();
  await device.runCheck();
  await device.replication.cancel();

  // As after `accept-loss`, the documents are gone and `instance_start_time` stays.
  await device.startSync({ pull: undefined, fetch: (url, init) => device.sendRequest(url.includes('_ensure_full_commit') ? url : url.replace(clinic.url, emptyClinic.url), init) });
  await device.follower.checkPurges();
  await device.replication.awaitInSync();

  assert.deepEqual(await listNotes(emptyClinic), ['valid']);
});

defineTest("RxDB retains no erased body or id in localStorage, nor in another replication's state", async ({ context, database, clinic }) => {
  const items = new Map();
  const localStorage = { getItem: (key) => items.get(key) ?? null, setItem: (key, value) => items.set(key, value), removeItem: (key) => items.delete(key) };
  await clinic.fetchJson('PUT', '/c1:secret', { note: 'secret' });
  const device = await createDevice(context, clinic, { storage: getRxStorageLocalstorage({ localStorage }) });
  const [uploadStart, uploadEnd] = [createDeferred(), createDeferred()];
  const otherReplication = device.startReplication({
    replicationIdentifier: 'other',
    url: `${database.getPartition('c2').url}/`,
    push: { modifier: (doc) => (doc.id.startsWith('c2:') ? doc : null) },
    async fetch(url, init) {
      if (url.includes('_bulk_docs')) await Promise.all([uploadStart.resolve(), uploadEnd.promise]);
      return device.sendRequest(url, init);
    },
  });
  followRxDbPurges(otherReplication).cancel();
  await device.startSync({ push: { modifier: (doc) => (doc.id.startsWith('c1:') ? doc : null) } });
  await otherReplication.awaitInSync();
  await device.setNote('c2:1', 'valid');
  await uploadStart.promise;
  await saveOrder(clinic, ['c1:secret']);

  assert.equal(await device.runCheck(), true);

  uploadEnd.resolve();
  await Promise.all([otherReplication.awaitInSync(), device.replication.awaitInSync()]);
  assert.doesNotMatch(JSON.stringify([...items]), /secret/);
});

defineTest('RxDB purges a replaced and a superseded revision from the state of a former identifier', async ({ context, database, clinic }) => {
  const docs = [createLeaf('c1:replaced', 'ca', { note: 'secret 1' }), createLeaf('c1:replaced', 'ba', { note: 'valid' }), createLeaf('c1:superseded', 'a', { note: 'secret 2' }), createLeaf('c1:kept', 'a', { note: 'earlier' })];
  await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs });
  const device = await createDevice(context, clinic);
  await device.startSync({ replicationIdentifier: 'former' });
  const formerStates = device.replication.metaInstance;
  await device.waitForFeeds(1);
  await device.replication.pause();
  await device.startSync();
  await device.waitForFeeds(2);
  await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: ['c1:superseded', 'c1:kept'].map((id) => createLeaf(id, 'ba', { note: 'corrected' })) });
  await waitUntil(async () => await device.getNote('c1:superseded') === 'corrected' && await device.getNote('c1:kept') === 'corrected');
  await database.fetchJson('POST', '/_purge', { 'c1:replaced': [createRevision(2, 'c')] });
  await saveOrder(clinic, undefined, { selector: { note: 'secret 2' } });

  assert.equal(await device.runCheck(), true);

  const states = await formerStates.findDocumentsById(['c1:replaced|0', 'c1:superseded|0', 'c1:kept|0'], true);
  assert.deepEqual(states.map(({ docData }) => docData.note), ['earlier']);
});

defineTest('RxDB does not upload a purged document that it created under another URL of the database', async ({ context, database, clinic }) => {
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await device.setNote('c1:1', 'secret');
  await device.syncOnce({ replicationIdentifier: 'database', url: `${database.url}/` });
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });

  await device.syncOnce();

  assert.deepEqual([await listNotes(clinic), [...device.deniedIds]], [[], ['c1:1']]);
});

defineTest('RxDB does not upload a refused match after a schema migration and the release of its order', async ({ context, clinic }) => {
  addRxPlugin(RxDBMigrationSchemaPlugin);
  const readReceipt = await saveOrder(clinic, undefined, { selector: { note: 'secret' } });
  const formerDevice = await createDevice(context, clinic);
  await formerDevice.setNote('c1:1', 'secret');
  await formerDevice.syncOnce();
  await formerDevice.records.database.close();
  await clinic.fetchJson('POST', `/_erasures/${(await readReceipt()).id}/release?confirm=true`, {});
  const device = await createDevice(context, clinic, { migrateDocument: (doc) => ({ ...doc, isMigrated: true }) });

  await device.syncOnce({ replicationIdentifier: 'migrated' });

  assert.deepEqual([await listNotes(clinic), await device.getNote('c1:1')], [[], 'secret']);
});

/** Returns `formerDevice` with the next schema version. */
async function migrateDevice(context, clinic, formerDevice, migrateDocument, settings) {
  addRxPlugin(RxDBMigrationSchemaPlugin);
  const { database } = formerDevice.records;
  await database.close();
  return createDevice(context, clinic, { name: database.name, migrateDocument, ...settings });
}

const addStatus = (doc) => ({ ...doc, status: 'open' });

for (const replicationIdentifier of ['clinic', 'migrated']) {
  defineTest(`after a schema migration, the RxDB replication ${replicationIdentifier} uploads only the unsent edit`, async ({ context, clinic }) => {
    await clinic.fetchJson('POST', '/_bulk_docs', { docs: ['c1:edited', 'c1:pulled1', 'c1:pulled2'].map((_id) => ({ _id, note: 'first' })) });
    const formerDevice = await createDevice(context, clinic);
    await formerDevice.syncOnce();
    await formerDevice.setNote('c1:pushed', 'first');
    await formerDevice.syncOnce();
    await formerDevice.setNote('c1:edited', 'edit');
    const device = await migrateDevice(context, clinic, formerDevice, addStatus);

    await device.syncWithCheck({ replicationIdentifier });
    await device.syncWithCheck({ replicationIdentifier });

    const { rows } = await clinic.fetchJson('GET', '/_all_docs?include_docs=true');
    assert.deepEqual(rows.map(({ doc }) => [doc.note, doc.status]), [['edit', 'open'], ...Array(3).fill(['first', undefined])]);
  });
}

for (const isEditedBefore of [false, true]) {
  defineTest(`the conflict handler of RxDB gets the migrated state for an edit ${isEditedBefore ? 'before' : 'after'} a schema migration`, async ({ context, clinic }) => {
    const { rev } = await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
    const formerDevice = await createDevice(context, clinic);
    await formerDevice.syncOnce();
    if (isEditedBefore) await formerDevice.setNote('c1:1', 'edit');
    const assumedNotes = [];
    const resolve = ({ assumedMasterState, realMasterState }) => assumedNotes.push(assumedMasterState?.note) && realMasterState;
    const device = await migrateDevice(context, clinic, formerDevice, addStatus, { conflictHandler: { ...defaultConflictHandler, resolve } });
    await device.startSync({ autoStart: false, isAwaited: false });
    await device.runCheck();
    await device.replication.cancel();
    await clinic.fetchJson('PUT', '/c1:1', { _rev: rev, note: 'other client' });
    if (!isEditedBefore) await device.setNote('c1:1', 'edit');

    await device.syncOnce();

    assert.deepEqual(assumedNotes, ['first']);
  });
}

defineTest('after a schema migration and a restore, RxDB does not replace the later edit of another device', async ({ context, database, clinic }) => {
  const { rev } = await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
  const { createBackup, restoreBackup } = await createBackupActions(context, database);
  await createBackup();
  await clinic.fetchJson('PUT', '/c1:1', { _rev: rev, note: 'second' });
  const [formerDevice, laterDevice] = [await createDevice(context, clinic), await createDevice(context, clinic, { name: `${clinic.name}-later` })];
  for (const device of [formerDevice, laterDevice]) await device.syncOnce();
  await laterDevice.setNote('c1:1', 'third');
  await laterDevice.syncOnce();
  const migratedDevice = await migrateDevice(context, clinic, formerDevice, addStatus);
  await restoreBackup();

  for (const device of [migratedDevice, laterDevice, migratedDevice]) await device.syncWithCheck();

  assert.deepEqual([await listNotes(clinic), await migratedDevice.getNote('c1:1'), await laterDevice.getNote('c1:1')], [['third'], 'third', 'third']);
});

defineTest('after a schema migration, RxDB recognizes its upload without a response', async ({ context, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
  const formerDevice = await createDevice(context, clinic);
  await formerDevice.syncOnce();
  await formerDevice.setNote('c1:1', 'mistaken');
  await formerDevice.loseResponse({ pull: undefined });
  await formerDevice.setNote('c1:1', 'first');
  const device = await migrateDevice(context, clinic, formerDevice, addStatus);

  await device.syncWithCheck();

  assert.deepEqual([await listNotes(clinic), await device.getNote('c1:1')], [['first'], 'first']);
});

for (const isSyncedBefore of [false, true]) {
  defineTest(`a creation of RxDB conflicts with a document that a schema migration has dropped, ${isSyncedBefore ? 'after' : 'before'} a sync`, async ({ context, clinic }) => {
    await clinic.fetchJson('PUT', '/c1:1', { note: 'valid' });
    const formerDevice = await createDevice(context, clinic);
    await formerDevice.syncOnce();
    const device = await migrateDevice(context, clinic, formerDevice, () => null);
    if (isSyncedBefore) await device.syncOnce();
    await device.records.insert({ id: 'c1:1', note: 'empty' });

    await device.syncOnce();

    assert.deepEqual([await listNotes(clinic), await device.getNote('c1:1')], [['valid'], 'valid']);
  });
}

defineTest('RxDB withholds a creation over a purged document after a schema migration', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'secret' });
  const formerDevice = await createDevice(context, clinic);
  await formerDevice.syncOnce();
  await formerDevice.records.bulkRemove(['c1:1']);
  await formerDevice.records.insert({ id: 'c1:1', note: 'secret copy' });
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });
  await formerDevice.syncWithCheck();
  await formerDevice.setNote('c1:1', 'secret edit');
  const device = await migrateDevice(context, clinic, formerDevice, addStatus);

  await device.startSync();

  assert.deepEqual([await device.runCheck(), await listNotes(clinic), await device.getNote('c1:1')], [false, [], 'secret edit']);
});

defineTest('after a schema migration, RxDB uploads a creation over the tombstone that has replaced a purged revision', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'secret' });
  const formerDevice = await createDevice(context, clinic);
  await formerDevice.syncOnce();
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });
  await clinic.fetchJson('PUT', '/c1:1', { _deleted: true });
  await formerDevice.runCheck();
  const device = await migrateDevice(context, clinic, formerDevice, addStatus);
  await device.syncWithCheck({ pull: undefined });
  await device.records.insert({ id: 'c1:1', note: 'valid' });

  await device.syncOnce({ pull: undefined });

  assert.deepEqual(await listNotes(clinic), ['valid']);
});

defineTest('a check of RxDB waits for a schema migration, and then removes an erased document and its unsent edit', async ({ context, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'secret' });
  const formerDevice = await createDevice(context, clinic);
  await formerDevice.syncOnce();
  await formerDevice.setNote('c1:1', 'secret edit');
  await saveOrder(clinic, ['c1:1']);
  const device = await migrateDevice(context, clinic, formerDevice, addStatus, { autoMigrate: false });
  await device.startSync({ autoStart: false, isAwaited: false });
  const check = device.runCheck();
  await Promise.race([check, sleep(500)]);

  await device.records.migratePromise();

  assert.deepEqual([await check, await device.getNote('c1:1')], [true, undefined]);
});

defineTest('a check of RxDB fails after a failed schema migration', async ({ context, clinic }) => {
  const formerDevice = await createDevice(context, clinic);
  await formerDevice.setNote('c1:1', 'valid');
  const device = await migrateDevice(context, clinic, formerDevice, () => assert.fail('invalid strategy'), { autoMigrate: false });
  await assert.rejects(device.records.migratePromise());
  await device.startSync({ autoStart: false, isAwaited: false });

  await assert.rejects(device.runCheck(), /schema version 1/);
});

defineTest('RxDB does not upload the edit of a purged revision that has won a conflict', async ({ context, database, clinic }) => {
  await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('c1:1', 'ba', { note: 'secret' })] });
  const device = await createDevice(context, clinic, { conflictHandler: { ...defaultConflictHandler, resolve: ({ newDocumentState }) => newDocumentState } });
  await device.syncOnce();
  await device.setNote('c1:1', 'secret edit');
  await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('c1:1', 'ca', { note: 'valid' })] });
  device.startSync({ fetch: async (url, init) => (url.includes('_bulk_docs') ? new Response('{}', { status: 403 }) : device.sendRequest(url, init)) });
  await waitUntil(() => device.deniedIds.size > 0);
  await device.replication.cancel();
  await database.fetchJson('POST', '/_purge', { 'c1:1': [createRevision(2, 'b')] });

  await device.startSync();

  assert.deepEqual([await listNotes(clinic), await device.runCheck()], [['valid'], false]);
});

defineTest('a check stores the revision that RxDB skipped for an edit that is reverted', async ({ context, clinic }) => {
  const { rev } = await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await device.setNote('c1:1', 'reverted');
  await clinic.fetchJson('PUT', '/c1:1', { _rev: rev, note: 'later' });
  device.startSync({ fetch: (url, init) => (url.includes('_purge_diff') ? Promise.reject(new TypeError('the device is offline')) : device.sendRequest(url, init)) });
  await waitUntil(() => device.replication.internalReplicationState?.firstSyncDone.down.getValue());
  await device.replication.cancel();
  await device.setNote('c1:1', 'first');
  await device.startSync();

  await device.runCheck();

  assert.deepEqual([await listNotes(clinic), await device.getNote('c1:1')], [['later'], 'later']);
});

defineTest("RxDB keeps a creation whose upload failed, after the purge of another client's document", async ({ context, database, clinic }) => {
  const device = await createDevice(context, clinic);
  const upload = createDeferred();
  await device.setNote('c1:1', 'valid');
  device.startSync({
    async fetch(url, init) {
      if (!url.includes('_bulk_docs')) return device.sendRequest(url, init);
      upload.resolve();
      throw new TypeError('the device is offline');
    },
  });
  await upload.promise;
  await device.replication.cancel();
  await clinic.fetchJson('PUT', '/c1:1', { note: 'secret' });
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });

  await device.startSync();

  assert.deepEqual([await device.runCheck(), await device.getNote('c1:1'), await listNotes(clinic), [...device.deniedIds]], [false, 'valid', [], ['c1:1']]);
});

for (const push of [{}, undefined]) {
  defineTest(`RxDB ${push ? 'with' : 'without'} a push stores no pull that a check has found purged`, async ({ context, database, clinic }) => {
    const docs = [createLeaf('c1:purged', 'a', { note: 'secret' }), createLeaf('c1:replaced', 'ba', { note: 'valid' }), createLeaf('c1:replaced', 'ca', { note: 'secret' })];
    await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs });
    const [device, download, storage] = [await createDevice(context, clinic), createDeferred(), createDeferred()];
    const otherTab = followRxDbPurges(device.startReplication({ push, autoStart: false }));
    otherTab.cancel();
    const sync = device.startSync({ push, live: false });
    const { handler } = device.replication.pull;
    device.replication.pull.handler = (...pullArguments) => handler(...pullArguments).finally(() => Promise.all([download.resolve(), storage.promise]));
    await download.promise;
    await database.fetchJson('POST', '/_purge', { 'c1:purged': '*', 'c1:replaced': [createRevision(2, 'c')] });
    await otherTab.checkPurges();

    storage.resolve();
    await sync;

    assert.deepEqual([await device.getNote('c1:purged'), await device.getNote('c1:replaced')], [undefined, 'valid']);
    await device.syncOnce({ replicationIdentifier: 'reset' });
    assert.deepEqual(await listNotes(clinic), ['valid']);
  });
}

defineTest('RxDB does not upload a purged document that a replication without the helper has pulled', async ({ context, database, clinic }) => {
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await clinic.fetchJson('PUT', '/c1:1', { note: 'secret' });
  await device.startReplication({ replicationIdentifier: 'other', live: false, push: undefined }).awaitInitialReplication();
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });

  await device.syncOnce();

  assert.deepEqual([await listNotes(clinic), [...device.deniedIds]], [[], ['c1:1']]);
});

for (const path of ['_bulk_get', '_revs_diff']) {
  defineTest(`RxDB stores a creation under a purged id that it pulls during the ${path} of a check`, async ({ context, database, clinic }) => {
    await clinic.fetchJson('POST', '/_bulk_docs', { docs: [{ _id: 'c1:1', note: 'secret' }, { _id: 'c1:other' }] });
    const device = await createDevice(context, clinic);
    await device.syncOnce();
    await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });
    let isCreated = false;
    const follower = followRxDbPurges(device.startReplication({ autoStart: false }), {
      async fetch(url, init) {
        const response = await device.sendRequest(url, init);
        if (isCreated || !url.includes(path)) return response;
        isCreated = true;
        const text = await response.text();
        await clinic.fetchJson('PUT', '/c1:1', { note: 'valid' });
        await device.syncOnce();
        return new Response(text, response);
      },
    });
    follower.cancel();

    await follower.checkPurges();

    assert.deepEqual([isCreated, await device.getNote('c1:1')], [true, 'valid']);
  });
}

/** Returns a synced device whose schema has attachments, and the options with which its replication transfers them. */
async function createAttachmentDevice(context, clinic, settings) {
  addRxPlugin(RxDBAttachmentsPlugin);
  const mapAttachments = (mapAttachment) => async (doc) => (
    { ...doc, _attachments: Object.fromEntries(await Promise.all(Object.entries(doc._attachments ?? {}).map(async ([name, attachment]) => [name, await mapAttachment(attachment, `${doc.id}/${name}`)]))) });
  const readBlob = async (path) => (await device.sendRequest(`${clinic.url}/${path}`)).blob();
  const options = {
    pull: { modifier: mapAttachments(async ({ digest, content_type: type, length }, path) => ({ digest, type, length, data: await readBlob(path) })) },
    push: { modifier: mapAttachments(async ({ data, type }) => (data ? { content_type: type, data: btoa(await data.text()) } : { stub: true })) },
  };
  const device = await createDevice(context, clinic, { attachments: {}, ...settings });
  const findRecord = () => device.records.findOne('c1:1').exec();
  await device.setNote('c1:1', 'first');
  await device.syncOnce(options);
  return {
    device,
    options,
    findRecord,
    putScan: async (id, text) => (await findRecord()).putAttachment({ id, type: 'text/plain', data: new Blob([text]) }),
    removeScan: async (id) => (await findRecord()).getAttachment(id).remove(),
    async putServerScan(name, text) {
      const doc = await clinic.fetchJson('GET', '/c1:1');
      await clinic.fetchJson('PUT', '/c1:1', { ...doc, _attachments: { ...doc._attachments, [name]: { content_type: 'text/plain', data: btoa(text) } } });
    },
    readServerScans: async () => Promise.all(Object.keys((await clinic.fetchJson('GET', '/c1:1'))._attachments ?? {}).sort().map(async (name) => (await readBlob(`c1:1/${name}`)).text())),
  };
}

defineTest('RxDB uploads edits that add, replace or remove only an attachment', async ({ context, clinic }) => {
  const { device, options, findRecord, putScan, readServerScans } = await createAttachmentDevice(context, clinic);
  const scans = [];

  for (const editRecord of [() => putScan('a', 'one'), () => putScan('b', 'two'), () => putScan('a', 'six'), async () => (await findRecord()).getAttachment('b').remove()]) {
    await editRecord();
    await device.syncOnce(options);
    scans.push(await readServerScans());
  }

  assert.deepEqual([scans, [...device.deniedIds]], [[['one'], ['one', 'two'], ['six', 'two'], ['six']], []]);
});

defineTest('RxDB keeps and reports an attachment that no modifier encodes', async ({ context, clinic }) => {
  const { device, findRecord, putScan, readServerScans } = await createAttachmentDevice(context, clinic);
  await putScan('a', 'one');

  await device.syncOnce();

  assert.deepEqual([await readServerScans(), await (await findRecord()).getAttachment('a').getStringData(), [...device.deniedIds]], [[], 'one', ['c1:1']]);
});

defineTest('RxDB recognizes its upload of an attachment after a lost response', async ({ context, clinic }) => {
  const { device, options, putScan, readServerScans } = await createAttachmentDevice(context, clinic);
  await putScan('a', 'four');
  await device.loseResponse(options);
  await putScan('b', 'two');

  await device.syncOnce(options);

  assert.deepEqual(await readServerScans(), ['four', 'two']);
});

defineTest('RxDB replaces a purged revision with the attachments of the remaining winner', async ({ context, database, clinic }) => {
  const { device, options, findRecord, readServerScans } = await createAttachmentDevice(context, clinic);
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });
  await clinic.fetchJson('PUT', '/c1:1', { note: 'valid', _attachments: { a: { content_type: 'text/plain', data: btoa('one') } } });

  await device.runCheck();

  assert.equal(await (await findRecord()).getAttachment('a').getStringData(), 'one');
  await device.setNote('c1:1', 'edited');
  await device.syncOnce(options);
  assert.deepEqual([await listNotes(clinic), await readServerScans()], [['edited'], ['one']]);
});

const DEVICE_WINS = { conflictHandler: { ...defaultConflictHandler, resolve: ({ newDocumentState }) => newDocumentState } };

test('devices: computeMd5 equals the MD5 of Node.js', () => {
  for (let length = 0; length < 200; length++) {
    const bytes = Buffer.from(Array.from({ length }, (_, index) => 255 - 7 * index));
    assert.equal(computeMd5(bytes.toString('base64')), crypto.createHash('md5').update(bytes).digest('base64'));
  }
});

defineTest("after a conflict, RxDB removes only the attachments that it has held, and retains another client's", async ({ context, clinic }) => {
  const { device, options, putScan, removeScan, putServerScan, readServerScans } = await createAttachmentDevice(context, clinic, DEVICE_WINS);
  for (const name of ['removed', 'replaced', 'returned']) await putScan(name, 'own');
  await device.syncOnce(options);
  await removeScan('returned');
  await device.syncOnce({ ...options, pull: undefined });
  for (const name of ['removed', 'replaced']) await removeScan(name);
  for (const name of ['added', 'replaced', 'returned']) await putServerScan(name, name);

  await device.syncOnce(options);

  assert.deepEqual([await readServerScans(), [...device.deniedIds]], [['added', 'replaced', 'returned'], []]);
});

const OMITTING_PULL = { modifier: (doc) => ({ ...doc, _attachments: {} }) };

for (const note of ['first', 'edit']) {
  defineTest(`after a conflict, RxDB removes an attachment that it has uploaded and its pull modifier omits, with the note ${note}`, async ({ context, clinic }) => {
    const { device, options, putScan, removeScan, putServerScan, readServerScans } = await createAttachmentDevice(context, clinic, DEVICE_WINS);
    await putScan('removed', 'own');
    await device.syncOnce({ ...options, pull: undefined });
    await removeScan('removed');
    await device.setNote('c1:1', note);
    await putServerScan('added', 'added');

    await device.syncOnce({ ...options, pull: OMITTING_PULL });

    assert.deepEqual(await readServerScans(), ['added']);
    // The removal has ended, so an equal attachment of another client stays.
    await device.setNote('c1:1', 'later edit');
    await putServerScan('removed', 'own');
    await device.syncOnce({ ...options, pull: OMITTING_PULL });
    assert.deepEqual([await listNotes(clinic), await readServerScans()], [['later edit'], ['added', 'own']]);
  });
}

for (const isAddedAgain of [false, true]) {
  defineTest(`RxDB retains an attachment that its pull modifier omits, if its removal ${isAddedAgain ? 'was reverted' : 'has lost a conflict'}`, async ({ context, clinic }) => {
    const resolve = ({ realMasterState }) => ({ ...realMasterState, ...isAddedAgain && { note: 'merged' } });
    const { device, options, putScan, removeScan, putServerScan, readServerScans } = await createAttachmentDevice(context, clinic, { conflictHandler: { ...defaultConflictHandler, resolve } });
    await putScan('removed', 'own');
    await device.syncOnce({ ...options, pull: undefined });
    await removeScan('removed');
    if (isAddedAgain) await putScan('removed', 'own');
    await device.setNote('c1:1', 'edit');
    await putServerScan('added', 'added');

    await device.syncOnce({ ...options, pull: OMITTING_PULL });
    await device.setNote('c1:1', 'later edit');
    await device.syncOnce({ ...options, pull: OMITTING_PULL });

    assert.deepEqual([await listNotes(clinic), await readServerScans()], [['later edit'], ['added', 'own']]);
  });
}

defineTest("a creation of RxDB that wins a conflict retains the other client's attachments", async ({ context, clinic }) => {
  const device = await createDevice(context, clinic, DEVICE_WINS);
  await device.syncOnce();
  await clinic.fetchJson('PUT', '/c1:1', { note: 'other client', _attachments: { scan: { data: btoa('scan') } } });
  await device.setNote('c1:1', 'device');

  await device.syncOnce();

  const { note, _attachments = {} } = await clinic.fetchJson('GET', '/c1:1');
  assert.deepEqual([note, Object.keys(_attachments)], ['device', ['scan']]);
});

defineTest('RxDB uploads another type of an attachment with the same data', async ({ context, clinic }) => {
  const { device, options, findRecord, putScan } = await createAttachmentDevice(context, clinic);
  await putScan('a', 'one');
  await device.syncOnce({ ...options, pull: undefined });
  await (await findRecord()).putAttachment({ id: 'a', type: 'text/csv', data: new Blob(['one']) });

  await device.syncOnce({ ...options, pull: undefined });

  assert.equal((await clinic.fetchJson('GET', '/c1:1'))._attachments.a.content_type, 'text/csv');
});

defineTest('after a conflict, RxDB uploads an edit of a document with an attachment, although its pull modifier is not deterministic', async ({ context, clinic }) => {
  const { device, options, putServerScan } = await createAttachmentDevice(context, clinic);
  const randomOptions = {
    pull: { modifier: async (doc) => ({ ...await options.pull.modifier(doc), token: crypto.randomUUID() }) },
    push: { modifier: ({ token, ...doc }) => options.push.modifier(doc) },
  };
  await putServerScan('a', 'one');
  await device.syncOnce(randomOptions);
  await putServerScan('b', 'two');
  await device.setNote('c1:1', 'conflicting edit');
  await device.syncOnce(randomOptions);
  await device.setNote('c1:1', 'later edit');

  await device.syncOnce(randomOptions);

  assert.deepEqual(await listNotes(clinic), ['later edit']);
});

defineTest('RxDB resolves a second conflict if another client reverts its write while the conflict handler runs', async ({ context, clinic }) => {
  const putNote = async (note) => clinic.fetchJson('PUT', '/c1:1', { ...await clinic.fetchJson('GET', '/c1:1'), note });
  let conflictCount = 0;
  async function resolve({ realMasterState }) {
    if (conflictCount++ === 0) await putNote('first').then(() => device.replication.pull.handler(undefined, 100));
    return { ...realMasterState, status: 'edit' };
  }
  await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
  const device = await createDevice(context, clinic, { conflictHandler: { ...defaultConflictHandler, resolve } });
  await device.syncOnce();
  await device.records.incrementalUpsert({ id: 'c1:1', note: 'first', status: 'edit' });
  await putNote('mistaken');

  await device.syncOnce();

  const { note, status } = await clinic.fetchJson('GET', '/c1:1');
  assert.deepEqual([note, status], ['first', 'edit']);
});

defineTest('RxDB does not upload the merge of a purged conflict, if the replication has ended before the write of its state', async ({ context, database, clinic }) => {
  await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('c1:1', 'a', { note: 'valid' })] });
  const interruption = createDeferred();
  function resolve({ realMasterState }) {
    interruption.resolve(interruptNextWrite(device));
    return { ...realMasterState, status: 'edit' };
  }
  const device = await createDevice(context, clinic, { conflictHandler: { ...defaultConflictHandler, resolve } });
  await device.syncOnce();
  await device.records.incrementalUpsert({ id: 'c1:1', note: 'valid', status: 'edit' });
  await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('c1:1', 'b', { note: 'secret' })] });
  device.startSync({ pull: undefined });
  await interruption.promise;
  await database.fetchJson('POST', '/_purge', { 'c1:1': [createRevision(1, 'b')] });

  await device.syncOnce();

  assert.deepEqual([await listNotes(clinic), [...device.deniedIds]], [['valid'], ['c1:1']]);
});

for (const id of ['c1:1', 'c1:2']) {
  defineTest(`a check of RxDB uploads the ${id === 'c1:1' ? 'edit' : 'creation'} that the push checkpoint has passed`, async ({ context, clinic }) => {
    await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
    const device = await createDevice(context, clinic);
    await device.syncOnce();
    const storage = device.records.storageInstance.originalStorageInstance;
    const [previous] = await storage.findDocumentsById([id], false);
    const document = { id, note: 'skipped', _deleted: false, _attachments: {}, _rev: createRxDbRevision('other', previous), _meta: { ...previous?._meta, lwt: now() } };
    await device.setNote('c1:3', 'later');
    await device.startSync();
    await waitUntil(async () => await new RxDbStore(device.replication).loadPushTimeMs() > document._meta.lwt);
    await device.replication.cancel();
    // The write of another tab is stored after a later one.
    await storage.bulkWrite([{ previous, document }], 'test');

    await device.syncWithCheck();

    assert.deepEqual(await listNotes(clinic), [...previous ? [] : ['first'], 'skipped', 'later']);
  });
}

defineTest('after a restore, RxDB resends no tombstone for a revision that its pull modifier has marked as deleted', async ({ context, database, clinic }) => {
  const options = { pull: { modifier: (doc) => ({ ...doc, _deleted: doc._deleted || doc.note === 'archived' }) } };
  const { rev } = await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
  const { createBackup, restoreBackup } = await createBackupActions(context, database);
  await createBackup();
  const device = await createDevice(context, clinic);
  await device.syncOnce(options);
  await clinic.fetchJson('PUT', '/c1:1', { _rev: rev, note: 'archived' });
  await device.syncOnce(options);
  await restoreBackup();

  await device.syncWithCheck(options);

  assert.deepEqual([await listNotes(clinic), [...device.deniedIds]], [['first'], ['c1:1']]);
});

defineTest("RxDB removes the id of a purged document from the records of the collection's other partition", async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'secret' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await device.syncOnce({ replicationIdentifier: 'other', url: `${database.getPartition('c2').url}/`, push: { modifier: () => null } });
  const otherStore = new RxDbStore(device.replication);
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });

  await device.syncWithCheck();

  assert.deepEqual(await otherStore.listIds(), []);
});

for (const isDeterministic of [true, false]) {
  defineTest(`a second delivery of a revision does not revert an upload of RxDB, with a ${isDeterministic ? 'constant' : 'random'} pull modifier`, async ({ context, clinic }) => {
    const device = await createDevice(context, clinic);
    const modifier = (doc) => ({ ...doc, token: isDeterministic ? '' : crypto.randomUUID() });
    await device.startSync({ pull: { modifier }, fetch: (url, init) => (url.includes('feed=longpoll') ? new Promise(() => {}) : device.sendRequest(url, init)) });
    const { replication } = device;
    const receiveChanges = () => replication.pull.handler(undefined, 100);
    const storeChanges = async (changes) => {
      replication.emitEvent(changes);
      await waitUntil(() => replication.internalReplicationState.stats.down.downstreamProcessChanges > processedCount);
      processedCount++;
      await replication.internalReplicationState.streamQueue.down;
    };
    let processedCount = replication.internalReplicationState.stats.down.downstreamProcessChanges;
    await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
    const [delayedChanges, changes] = [await receiveChanges(), await receiveChanges()];
    await storeChanges(changes);
    await device.setNote('c1:1', 'edit');
    await replication.awaitInSync();
    await receiveChanges();

    await storeChanges(delayedChanges);

    assert.deepEqual([await listNotes(clinic), await device.getNote('c1:1')], [['edit'], 'edit']);
  });
}

for (const isReset of [false, true]) {
  defineTest(`RxDB uploads the removal of an attachment after a ${isReset ? 'reset checkpoint' : 'lost response'}`, async ({ context, clinic }) => {
    const { device, options, putScan, removeScan, readServerScans } = await createAttachmentDevice(context, clinic);
    await putScan('a', 'one');
    await (isReset ? device.syncOnce(options).then(() => device.replication.remove()) : device.loseResponse(options));
    await removeScan('a');

    await device.syncOnce(options);

    assert.deepEqual(await readServerScans(), []);
  });
}

defineTest('RxDB uploads an attachment that reverts an upload without a response', async ({ context, clinic }) => {
  const { device, options, putScan, readServerScans } = await createAttachmentDevice(context, clinic);
  await putScan('a', 'valid');
  await device.syncOnce({ ...options, pull: undefined });
  await putScan('a', 'mistaken');
  await device.loseResponse({ ...options, pull: undefined });
  await putScan('a', 'valid');
  await device.setNote('c1:1', 'edit');

  await device.syncOnce(options);

  assert.deepEqual(await readServerScans(), ['valid']);
});

defineTest('an edit of RxDB uploads the attachments that a restore has replaced or removed', async ({ context, database, clinic }) => {
  const { device, options, putScan, readServerScans } = await createAttachmentDevice(context, clinic);
  const { createBackup, restoreBackup } = await createBackupActions(context, database);
  await putScan('a', 'restored');
  await device.syncOnce(options);
  await createBackup();
  await putScan('a', 'corrected');
  await putScan('b', 'added');
  await (await device.records.insert({ id: 'c1:2' })).putAttachment({ id: 'a', type: 'text/plain', data: new Blob(['created']) });
  await device.syncOnce(options);
  await restoreBackup();
  await device.syncWithCheck(options);
  for (const id of ['c1:1', 'c1:2']) await device.setNote(id, 'edit');

  await device.syncOnce(options);

  assert.deepEqual([await listNotes(clinic), await readServerScans()], [['edit', 'edit'], ['corrected', 'added']]);
  assert.equal((await clinic.fetchJson('GET', '/c1:2?attachments=true'))._attachments.a.data, btoa('created'));
});

defineTest("RxDB does not take another client's attachment of the same length for its failed upload", async ({ context, clinic }) => {
  const { device, options, putScan, putServerScan, readServerScans } = await createAttachmentDevice(context, clinic, DEVICE_WINS);
  await putScan('a', 'one');
  const upload = createDeferred();
  device.startSync({ ...options, fetch: (url, init) => (url.includes('_bulk_docs') ? new Promise(() => upload.resolve()) : device.sendRequest(url, init)) });
  await upload.promise;
  await device.replication.cancel();
  await putServerScan('a', 'two');

  await device.syncOnce(options);

  assert.deepEqual(await readServerScans(), ['one']);
});

defineTest('RxDB uploads the deletion of a document with an unsent attachment', async ({ context, clinic }) => {
  const { device, options, findRecord, putScan } = await createAttachmentDevice(context, clinic);
  await putScan('a', 'one');
  await (await findRecord()).remove();

  await device.syncOnce(options);

  assert.deepEqual([await listNotes(clinic), [...device.deniedIds]], [[], []]);
});

defineTest('RxDB purges and uploads with a push modifier that requires and changes _attachments', async ({ context, database, clinic }) => {
  const { device, options, putScan, readServerScans } = await createAttachmentDevice(context, clinic);
  async function modifier(doc) {
    for (const [name, { data, type }] of Object.entries(doc._attachments)) doc._attachments[name] = data ? { content_type: type, data: btoa(await data.text()) } : { stub: true };
    return doc;
  }
  await device.setNote('c1:purged', 'secret');
  await device.syncOnce(options);
  await database.fetchJson('POST', '/_purge', { 'c1:purged': '*' });
  await putScan('a', 'one');

  const sync = device.startSync({ ...options, push: { modifier } });

  assert.deepEqual([await device.runCheck(), await device.getNote('c1:purged')], [true, undefined]);
  await sync;
  assert.deepEqual(await readServerScans(), ['one']);
});

defineTest('RxDB purges and confirms its checks although documents of the server fail its schema', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:replaced', { note: 'secret' });
  const device = await createDevice(context, clinic, { storage: wrappedValidateAjvStorage({ storage: getRxStorageMemory() }) });
  await device.syncOnce();
  await database.fetchJson('POST', '/_purge', { 'c1:replaced': '*' });
  await clinic.fetchJson('POST', '/_bulk_docs', { docs: ['c1:replaced', 'c1:invalid'].map((_id) => ({ _id, note: 5 })) });
  await device.syncOnce();

  assert.deepEqual([await device.runCheck(), await device.runCheck()], [true, true]);

  assert.deepEqual(await device.records.storageInstance.findDocumentsById(['c1:replaced', 'c1:invalid'], true), []);
});

/** Fails the next write of the helper or of a pull to the collection after it is stored. As in a crash, no state or record follows it. */
function interruptNextWrite(device) {
  const storage = device.records.storageInstance.originalStorageInstance;
  const { bulkWrite } = storage;
  const { promise, resolve } = createDeferred();
  storage.bulkWrite = async (...writeArguments) => {
    await Object.assign(storage, { bulkWrite }).bulkWrite(...writeArguments);
    await device.replication.cancel();
    resolve();
    throw new Error('the tab is closed');
  };
  return promise;
}

defineTest('RxDB uploads the edit of a winner that an interrupted check has stored', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'secret' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });
  await clinic.fetchJson('PUT', '/c1:1', { note: 'valid' });
  interruptNextWrite(device);
  await assert.rejects(device.runCheck(), /the tab is closed/);
  await device.setNote('c1:1', 'valid edit');

  assert.equal(await device.runCheck(), true);

  await device.syncOnce();
  assert.deepEqual([await listNotes(clinic), await device.getNote('c1:1')], [['valid edit'], 'valid edit']);
});

defineTest('RxDB uploads a creation over the deletion that an interrupted pull has stored', async ({ context, clinic }) => {
  const { rev } = await clinic.fetchJson('PUT', '/c1:1', { note: 'deleted' });
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await clinic.fetchJson('DELETE', `/c1:1?rev=${rev}`);
  const interruption = interruptNextWrite(device);
  device.startSync();
  await interruption;
  await device.records.insert({ id: 'c1:1', note: 'created' });

  await device.syncOnce();

  assert.deepEqual([await listNotes(clinic), await device.getNote('c1:1')], [['created'], 'created']);
});

/** Returns the server's notes after a creation is uploaded and purged, while another replication's request to `path` or its response is delayed. */
async function purgeDuringSecondUpload({ context, database, clinic }, path, { isResponseLost = false, isPurgedBefore = false } = {}) {
  if (isPurgedBefore) await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });
  const device = await createDevice(context, clinic);
  // A document that is older than the records would be withheld for its unknown origin.
  if (isResponseLost || isPurgedBefore) await device.syncOnce();
  await device.setNote('c1:1', 'secret');
  const [delayStart, delayEnd] = [createDeferred(), createDeferred()];
  const awaitDelay = () => Promise.all([delayStart.resolve(), delayEnd.promise]);
  const secondSync = device.startSync({
    replicationIdentifier: 'second',
    pull: undefined,
    async fetch(url, init) {
      if (!url.includes(path)) return device.sendRequest(url, init);
      return path === '_bulk_docs' ? awaitDelay().then(() => device.sendRequest(url, init)) : device.sendRequest(url, init).finally(awaitDelay);
    },
  });
  await delayStart.promise;
  await (isResponseLost ? device.loseResponse() : device.syncOnce());
  assert.deepEqual(await listNotes(clinic), ['secret']);
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });
  delayEnd.resolve();
  await secondSync;
  return listNotes(clinic);
}

defineTest('RxDB does not send a creation that another replication has uploaded, and the server has purged, during its _purge_diff', async (fixture) => {
  assert.deepEqual(await purgeDuringSecondUpload(fixture, '_purge_diff'), []);
});

for (const [suffix, settings] of Object.entries({ '': {}, ' after a lost response': { isResponseLost: true }, ' under an id with an earlier purge': { isPurgedBefore: true } })) {
  defineTest(`a delayed _bulk_docs of RxDB does not create a purged document again${suffix}`, async (fixture) => {
    assert.deepEqual(await purgeDuringSecondUpload(fixture, '_bulk_docs', settings), []);
  });
}

for (const hasToken of [false, true]) {
  defineTest(`RxDB does not repeat a creation that conflicted with its own duplicate before a purge, ${hasToken ? 'with' : 'without'} a stored token`, async ({ context, database, clinic }) => {
    const device = await createDevice(context, clinic);
    await device.syncOnce();
    await device.setNote('c1:1', 'secret');
    let isDuplicated = false;

    await device.syncOnce({
      pull: undefined,
      async fetch(url, init) {
        if (isDuplicated || !url.includes('_bulk_docs')) return device.sendRequest(url, init);
        isDuplicated = true;
        const upload = hasToken ? init : omitCreationTokens(init);
        await (await device.sendRequest(url, upload)).text();
        return device.sendRequest(url, upload).finally(() => database.fetchJson('POST', '/_purge', { 'c1:1': '*' }));
      },
    });

    assert.deepEqual([await listNotes(clinic), [...device.deniedIds]], [[], hasToken ? [] : ['c1:1']]);
    await device.startSync();
    assert.deepEqual([await device.runCheck(), await device.getNote('c1:1'), await listNotes(clinic)], [hasToken, hasToken ? undefined : 'secret', []]);
  });
}

for (const [release, unknownNames] of [['0.5.0', ['_if_purge_state', '_creation_token']], ['0.6.0', ['_creation_token']]]) {
  defineTest(`RxDB uploads a creation to a node that refuses ${unknownNames.join(' and ')}, as those of ${release} do`, async ({ context, clinic }) => {
    const device = await createDevice(context, clinic);
    await device.setNote('c1:1', 'valid');
    const createRefusal = (name) => name && Response.json({ error: 'doc_validation', reason: `docs[0]: Bad special document member: ${name}` }, { status: 400 });

    await device.syncOnce({ fetch: async (url, init) => createRefusal(unknownNames.find((name) => init?.body?.includes(name))) ?? device.sendRequest(url, init) });

    assert.deepEqual([await listNotes(clinic), [...device.deniedIds]], [['valid'], []]);
  });
}

test('devices: _if_purge_state also applies to a user whose tombstone has outlasted the purge', async () => {
  const users = new Database(process.env.COUCH_URL, '_users');
  const name = crypto.randomUUID();
  const id = `org.couchdb.user:${name}`;
  const putUser = () => users.sendRequest('PUT', `/${id}`, { name, type: 'user', roles: [], password: name, _if_purge_state: '' });
  await users.sendRequest('PUT', '');
  const { json: { rev } } = await putUser();
  await users.fetchJson('DELETE', `/${id}?rev=${rev}`);
  await users.fetchJson('POST', '/_purge', { [id]: [rev] });

  assert.equal((await putUser()).status, 409);
});

defineTest('_if_purge_state admits a creation only until the next purge', async ({ database, clinic }) => {
  const readState = async () => (await clinic.fetchJson('POST', '/_purge_diff', { 'c1:1': [{ start: 1, ids: ['0'.repeat(32)], doc: null }] }))['c1:1']?.purge_state ?? '';
  const putDocument = (purgeState, members, id = 'c1:1') => clinic.sendRequest('PUT', `/${id}`, { _if_purge_state: purgeState, ...members });
  const { json: { rev: firstRev } } = await putDocument('');
  await clinic.fetchJson('DELETE', `/c1:1?rev=${firstRev}`);

  for (const isWholePurge of [false, true, false]) {
    const purgeState = await readState();
    const { status, json: { rev } } = await putDocument(purgeState, { _attachments: { scan: { data: btoa('scan') } } });
    await database.fetchJson('POST', '/_purge', { 'c1:1': isWholePurge ? '*' : [rev] });
    assert.deepEqual([status, (await putDocument(purgeState, { _attachments: { scan: { data: btoa('scan') } } })).status, await listNotes(clinic)], [201, 409, []]);
  }
  const invalidWrites = [putDocument(1), putDocument('', { _rev: firstRev }), putDocument('', {}, '_local/a')];
  assert.deepEqual((await Promise.all(invalidWrites)).map(({ status }) => status), [400, 400, 400]);
});

defineTest('RxDB keeps no erased body in an unsent tombstone that follows a synced one', async ({ context, clinic }) => {
  const device = await createDevice(context, clinic);
  const deleteRecord = async () => (await device.records.findOne('c1:1').exec()).incrementalRemove();
  await device.setNote('c1:1', 'valid');
  await device.syncOnce();
  await deleteRecord();
  await device.syncOnce();
  await device.setNote('c1:1', 'secret');
  await deleteRecord();
  await saveOrder(clinic, undefined, { selector: { note: 'secret' } });

  assert.equal(await device.runCheck(), true);

  assert.doesNotMatch(JSON.stringify(await device.records.storageInstance.findDocumentsById(['c1:1'], true)), /secret/);
});

defineTest('RxDB repeats the resend of an edit with the same revision', async ({ context, database, clinic }) => {
  const { createBackup, restoreBackup } = await createBackupActions(context, database);
  await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
  await createBackup();
  const device = await createDevice(context, clinic);
  await device.syncOnce();
  await device.setNote('c1:1', 'lost');
  await device.syncOnce();
  await restoreBackup();
  await device.setNote('c1:1', 'edit');
  const delayedRequest = createDeferred();
  device.startSync({ fetch: (url, init) => (url.includes('_bulk_docs') ? new Promise(() => delayedRequest.resolve([url, init])) : device.sendRequest(url, init)) });
  const requestArguments = await delayedRequest.promise;
  await device.replication.cancel();
  await device.syncOnce();

  await device.sendRequest(...requestArguments);

  const { note, _conflicts } = await clinic.fetchJson('GET', '/c1:1?conflicts=true');
  assert.deepEqual([note, _conflicts], ['edit', undefined]);
});

for (const isCanceled of [true, false]) {
  defineTest(`RxDB does not take the late upload of a ${isCanceled ? 'canceled' : 'second'} replication for a conflict`, async ({ context, clinic }) => {
    await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
    const device = await createDevice(context, clinic);
    await device.syncOnce();
    await device.setNote('c1:1', 'earlier');
    const [question, answer, upload] = [createDeferred(), createDeferred(), createDeferred()];
    device.startSync({
      async fetch(url, init) {
        const response = await device.sendRequest(url, init);
        if (url.includes('_purge_diff')) await Promise.all([question.resolve(), answer.promise]);
        if (url.includes('_bulk_docs')) await new Promise(() => upload.resolve());
        return response;
      },
    });
    await question.promise;
    const formerState = device.replication.internalReplicationState;
    if (isCanceled) await device.replication.cancel();
    await device.setNote('c1:1', 'later');

    // The first push continues after the second has read the records, and before it reads the winner.
    await device.syncOnce({
      replicationIdentifier: isCanceled ? 'clinic' : 'second',
      pull: undefined,
      async fetch(url, init) {
        if (url.includes('_bulk_get')) await Promise.all([answer.resolve(), Promise.race([upload.promise, formerState.streamQueue.up])]);
        return device.sendRequest(url, init);
      },
    });

    assert.deepEqual([await listNotes(clinic), await device.getNote('c1:1')], [['later'], 'later']);
  });
}

defineTest('RxDB retains its base when the response to an earlier upload follows the end of its replication', async ({ context, clinic }) => {
  const device = await createDevice(context, clinic);
  await device.setNote('c1:1', 'earlier');
  const [upload, response] = [createDeferred(), createDeferred()];
  device.startSync({ fetch: (url, init) => device.sendRequest(url, init).finally(() => url.includes('_bulk_docs') && Promise.all([upload.resolve(), response.promise])) });
  await upload.promise;
  const canceledState = device.replication.internalReplicationState;
  await device.replication.cancel();
  await device.setNote('c1:1', 'later');
  await device.syncOnce();

  response.resolve();
  await canceledState.streamQueue.up;

  assert.equal((await new RxDbStore(device.replication).loadEntries(['c1:1']))[0].record.base.rev, (await clinic.fetchJson('GET', '/c1:1'))._rev);
});

for (const note of ['valid', 'valid edit']) {
  defineTest(`RxDB keeps no purged state of the ${note} document whose pull ended its replication`, async ({ context, database, clinic }) => {
    await clinic.fetchJson('PUT', '/c1:1', { note: 'secret' });
    const device = await createDevice(context, clinic);
    await device.syncOnce();
    await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });
    await clinic.fetchJson('PUT', '/c1:1', { note: 'valid' });
    const storage = device.records.storageInstance.originalStorageInstance;
    const { bulkWrite } = storage;
    storage.bulkWrite = (...writeArguments) => {
      // A closed instance in memory would still store the state.
      device.replication.metaInstance.bulkWrite = async () => ({ error: [] });
      return device.replication.cancel().then(() => Object.assign(storage, { bulkWrite }).bulkWrite(...writeArguments));
    };
    device.startSync();
    await waitUntil(async () => await device.getNote('c1:1') === 'valid');
    if (note !== 'valid') await device.setNote('c1:1', note);

    assert.equal(await device.runCheck(), true);

    assert.doesNotMatch(JSON.stringify(await new RxDbStore(device.replication).loadEntries(['c1:1'])), /secret/);
    await device.syncOnce();
    assert.deepEqual([await listNotes(clinic), await device.getNote('c1:1')], [[note], note]);
  });
}

/** The helper of 0.5.0 omitted the write `note` from the push, so RxDB recorded it as stored. */
async function recordUnsentWrite(device, note) {
  await device.setNote('c1:1', note);
  const fetch = async (url, init) => (url.includes('_bulk_docs') ? Response.json([]) : device.sendRequest(url, init));
  await device.startReplication({ live: false, fetch }).awaitInitialReplication();
}

/** Passes only while `assertPromise` fails, so the fix of the known issue `bugId` must remove this call. */
function expectFailure(bugId, assertPromise) {
  assert.throws(assertPromise, assert.AssertionError, `${bugId} no longer fails`);
}

defineTest('RxDB uploads the edit that follows a refusal under the helper of 0.5.0 (expected failure)', async ({ context, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'first' });
  const device = await createDevice(context, clinic);
  await device.startReplication({ live: false }).awaitInitialReplication();
  await recordUnsentWrite(device, 'refused');
  await device.setNote('c1:1', 'valid');

  await device.syncWithCheck();

  const notes = await listNotes(clinic);
  expectFailure('D325', () => assert.deepEqual(notes, ['valid']));
});

defineTest('RxDB keeps a creation under a purged id that the helper of 0.5.0 has omitted (expected failure)', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'secret' });
  const device = await createDevice(context, clinic);
  await device.startReplication({ live: false }).awaitInitialReplication();
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });
  await device.records.bulkRemove(['c1:1']);
  await recordUnsentWrite(device, 'valid');

  await device.syncWithCheck();

  const note = await device.getNote('c1:1');
  expectFailure('D325', () => assert.equal(note, 'valid'));
});
