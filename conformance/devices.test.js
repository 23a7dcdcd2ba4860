'use strict';

// Purges reach devices: PouchDB on IndexedDB in Chromium, and RxDB.

const assert = require('node:assert/strict');
const { followRxDbPurges } = require('../clients/node/rxdb');
const { hasChromium, runInBrowser } = require('./browser');
const { createLeaf, createRevision, getSortedIds, runCommand } = require('./client');
const { createRxDbDevice, defineTest, saveOrder, waitUntil } = require('./device-fixtures');

defineTest('_purge_diff names the purged revisions, their ancestors and their edits', async ({ database, clinic }) => {
  await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('c1:kept', 'ba'), createLeaf('c1:whole', 'ba'), createLeaf('c1:part', 'ba'), createLeaf('c1:part', 'ca')] });
  await database.fetchJson('POST', '/_purge', { 'c1:whole': '*', 'c1:part': [createRevision(2, 'b')] });
  const histories = ['a', 'ba', 'dba', 'ca', 'eca'].map((digits) => createLeaf('', digits)._revisions);
  const [a, b, d, c, e] = histories.map(({ start, ids }) => `${start}-${ids[0]}`);

  for (const endpoint of [database, clinic]) {
    assert.deepEqual(await endpoint.fetchJson('POST', '/_purge_diff', { 'c1:kept': histories, 'c1:new': histories, 'c1:whole': histories, 'c1:part': histories }), {
      'c1:whole': { purged: [a, b, d, c, e], refused: [], leaves: [] },
      'c1:part': { purged: [b, d], refused: [], leaves: [c] },
    });
  }
  assert.equal((await clinic.sendRequest('POST', '/_purge_diff', { 'c1:part': [b] })).status, 400);
});

defineTest('_purge_diff does not call a document purged that the server merely lacks', async ({ database, clinic }) => {
  await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('c1:whole', 'ba')] });
  await database.fetchJson('POST', '/_purge', { 'c1:whole': '*', 'c1:part': [createRevision(2, 'b')] });
  const laterRoot = { start: 3, ids: ['f'.repeat(32)] };

  const diff = await clinic.fetchJson('POST', '/_purge_diff', { 'c1:whole': [laterRoot], 'c1:part': [] });

  assert.deepEqual(diff['c1:whole'], { purged: [], refused: [`3-${laterRoot.ids[0]}`], leaves: [] });
  assert.equal(diff['c1:part'].lost, true);
});

defineTest('RxDB does not delete a document that is created again during a check', async ({ context, database, clinic }) => {
  await clinic.fetchJson('PUT', '/c1:1', { note: 'same' });
  const replication = (await createRxDbDevice(context, clinic)).startReplication();
  await replication.awaitInSync();
  await database.fetchJson('POST', '/_purge', { 'c1:1': '*' });

  await followRxDbPurges(replication, { beforePurge: () => clinic.sendRequest('PUT', '/c1:1', { note: 'same' }), onError() {} }).checkPurges().catch(() => {});
  await replication.awaitInSync();

  assert.equal((await clinic.sendRequest('GET', '/c1:1')).status, 200);
  await replication.cancel();
});

defineTest('a receipt counts the devices without a later check, and still becomes erased', async ({ database, clinic }) => {
  const earlyCheck = await clinic.fetchJson('POST', '/_devices/tablet/check', {});
  await clinic.fetchJson('POST', '/_devices/lost/check', {});
  await database.getPartition('c2').fetchJson('POST', '/_devices/tablet/check', {});
  const readReceipt = await saveOrder(clinic, ['c1:patient']);
  const readDatabaseReceipt = await saveOrder(database, ['c1:other']);
  assert.equal((await readDatabaseReceipt()).unconfirmed_device_count, 3);
  await clinic.fetchJson('POST', '/_devices/tablet/confirmation', earlyCheck);
  await waitUntil(async () => (await readReceipt()).state === 'erased');
  assert.equal((await readReceipt()).unconfirmed_device_count, 2);

  const lateCheck = await clinic.fetchJson('POST', '/_devices/tablet/check', {});
  await clinic.fetchJson('POST', '/_devices/tablet/confirmation', earlyCheck);
  assert.equal((await readReceipt()).unconfirmed_device_count, 2);
  await clinic.fetchJson('POST', '/_devices/tablet/confirmation', lateCheck);
  assert.equal((await readReceipt()).unconfirmed_device_count, 1);

  assert.deepEqual((await clinic.fetchJson('GET', '/_devices')).devices.map((device) => [device.name, device.confirmed_at === null]), [['lost', true], ['tablet', false]]);
  assert.equal((await clinic.sendRequest('POST', '/_devices/lost/confirmation', { started_at: '2999-01-01T00:00:00Z' })).status, 409);
  await clinic.fetchJson('DELETE', '/_devices/lost');
  assert.equal((await readReceipt()).unconfirmed_device_count, 0);
});

/* global PouchDB, followPouchDbPurges, indexedDB */
async function syncAndPurgeInBrowser({ databasePath, purge }) {
  const url = `${location.origin}${databasePath}/_partition/c1`;
  const device = new PouchDB('clinic', { adapter: 'indexeddb' });
  await device.replicate.from(url);
  await device.put({ ...await device.get('c1:edited'), note: 'secret edit' });
  purge['c1:kept'] = [(await device.put({ ...await device.get('c1:kept'), note: 'secret draft' })).rev];
  await device.bulkDocs([{ _id: 'c1:stemmed', _rev: `9-${'f'.repeat(32)}`, note: 'retained' }], { new_edits: false });
  await device.put({ _id: 'c1:unsent', note: 'retained' });
  await fetch(`${databasePath}/_purge`, { method: 'POST', headers: { 'content-type': 'application/json' }, body: JSON.stringify(purge) });
  await fetch(`${url}/c1:recreated`, { method: 'PUT', body: '{"note":"retained"}' });
  await device.replicate.from(url);

  const deniedIds = new Set();
  const follower = followPouchDbPurges(device, { url, deviceName: 'tablet 1', onDenied: (row) => deniedIds.add(row.id) });
  await follower.checkPurges();
  follower.cancel();

  const getResult = (request) => new Promise((resolve) => { request.onsuccess = () => resolve(request.result); });
  const storage = await getResult(indexedDB.open('_pouch_clinic'));
  const records = await getResult(storage.transaction('docs').objectStore('docs').getAll());
  return {
    storedText: JSON.stringify(records),
    attachmentCount: records.flatMap((record) => Object.keys(record.attachments ?? {})).length,
    docs: (await device.allDocs({ include_docs: true })).rows.map(({ doc }) => `${doc._id} ${doc.note}`),
    deniedIds: [...deniedIds],
    unpushedIds: (await device.replicate.to(url)).errors.map((error) => error.id),
  };
}

defineTest('PouchDB removes purged revisions from IndexedDB, and keeps all others', async ({ context, database, clinic }) => {
  const secret = { note: 'secret', _attachments: { scan: { content_type: 'image/png', data: btoa('scan') } } };
  const retained = { note: 'retained' };
  await clinic.fetchJson('POST', '/_bulk_docs', {
    new_edits: false,
    docs: [
      ...['whole', 'edited', 'recreated', 'winner', 'resolved', 'stemmed'].map((name) => createLeaf(`c1:${name}`, 'ca', secret)),
      createLeaf('c1:deleted', 'ca', { note: 'secret', _deleted: true }), createLeaf('c1:resolved', 'dba', { _deleted: true }),
      createLeaf('c1:winner', 'ba', retained), createLeaf('c1:stemmed', 'ba', retained), createLeaf('c1:kept', 'a', retained),
    ],
  });
  const leaf = [createRevision(2, 'c')];
  const purge = { 'c1:whole': '*', 'c1:edited': leaf, 'c1:recreated': '*', 'c1:winner': leaf, 'c1:resolved': leaf, 'c1:stemmed': leaf, 'c1:deleted': '*' };

  const { storedText, ...result } = await runInBrowser(context, database, syncAndPurgeInBrowser, { databasePath: `/${database.name}`, purge });

  assert.match(storedText, /retained/);
  assert.doesNotMatch(storedText, /secret/);
  assert.deepEqual(result, {
    attachmentCount: 0,
    deniedIds: ['c1:stemmed'],
    unpushedIds: ['c1:stemmed'],
    docs: ['kept', 'recreated', 'stemmed', 'unsent', 'winner'].map((name) => `c1:${name} retained`),
  });
  const [device] = (await clinic.fetchJson('GET', '/_devices')).devices;
  assert.deepEqual([device.name, device.confirmed_at], ['tablet 1', null]);
}, { skip: !hasChromium && 'chromium is not installed' });

defineTest('an unmodified RxDB syncs with a partition', async ({ context, database, clinic }) => {
  await database.fetchJson('POST', '/_bulk_docs', { docs: [{ _id: 'c1:1', note: 'first' }, { _id: 'c2:1' }] });
  const { records, startReplication, waitForFeeds } = await createRxDbDevice(context, clinic);
  const replication = startReplication();
  await replication.awaitInSync();
  await waitForFeeds(1);

  await (await records.findOne('c1:1').exec()).patch({ note: 'second' });
  await clinic.fetchJson('PUT', '/c1:2', {});

  await waitUntil(async () => (await clinic.fetchJson('GET', '/c1:1')).note === 'second' && await records.findOne('c1:2').exec());
  assert.deepEqual(getSortedIds(await records.find().exec()), ['c1:1', 'c1:2']);
  await replication.cancel();
});

defineTest('RxDB removes purged documents, writes none back, and continues after a refusal', async ({ context, database, clinic }) => {
  const purgedIds = ['c1:erased', 'c1:purged', 'c1:unedited'];
  await clinic.fetchJson('POST', '/_bulk_docs', { docs: [...purgedIds, 'c1:kept', 'c1:removed'].map((_id) => ({ _id })) });
  const { records, startReplication } = await createRxDbDevice(context, clinic);
  const firstReplication = startReplication();
  await firstReplication.awaitInSync();
  await firstReplication.cancel();
  await records.bulkUpsert(['c1:erased', 'c1:purged', 'c2:foreign', 'c1:kept', 'c1:reused'].map((id) => ({ id, note: 'offline' })));
  await records.bulkRemove(['c1:removed']);
  await saveOrder(database, ['c1:erased']);
  await database.fetchJson('POST', '/_purge', { 'c1:purged': '*', 'c1:unedited': '*', 'c1:reused': '*' });

  const deniedIds = [];
  const replication = startReplication();
  const follower = followRxDbPurges(replication, { onDenied: (row) => deniedIds.push(row.id) });
  await replication.awaitInSync();
  await follower.checkPurges();

  const { rows } = await clinic.fetchJson('GET', '/_all_docs?include_docs=true');
  assert.deepEqual(rows.map(({ doc }) => `${doc._id} ${doc.note}`), ['c1:kept offline', 'c1:reused offline']);
  assert.deepEqual(deniedIds, ['c2:foreign']);
  assert.deepEqual(getSortedIds(await records.find().exec()), ['c1:kept', 'c1:reused', 'c2:foreign']);
  assert.deepEqual(await records.storageInstance.findDocumentsById(purgedIds, true), []);
  const serverStates = await replication.metaInstance.findDocumentsById([...purgedIds, 'c1:kept'].map((id) => `${id}|0`), true);
  assert.deepEqual(serverStates.map((state) => state.itemId), ['c1:kept']);
  await replication.cancel();
});

defineTest('a release needs a confirmation while a device has not confirmed the order', async ({ database, clinic }) => {
  await clinic.fetchJson('POST', '/_devices/tablet/check', {});
  const readReceipts = [await saveOrder(clinic, ['c1:1']), await saveOrder(clinic, ['c1:2'])];
  const [firstId, secondId] = (await Promise.all(readReceipts.map((readReceipt) => readReceipt()))).map(({ id }) => id);

  assert.equal((await clinic.sendRequest('POST', `/_erasures/${firstId}/release`, {})).status, 409);
  assert.equal((await readReceipts[0]()).standing, true);

  await runCommand('erase', database.name, '--release', firstId, '--confirm');
  assert.equal((await readReceipts[0]()).standing, false);
  await clinic.fetchJson('POST', '/_devices/tablet/confirmation', await clinic.fetchJson('POST', '/_devices/tablet/check', {}));
  assert.equal((await clinic.fetchJson('POST', `/_erasures/${secondId}/release`, {})).standing, false);
});

defineTest('expected failure G3: an unmodified RxDB uploads another document after a refused write', async ({ context, clinic }) => {
  await saveOrder(clinic, ['c1:erased']);
  const { records, startReplication } = await createRxDbDevice(context, clinic);
  await records.insert({ id: 'c1:erased', note: 'secret' });
  const replication = startReplication({ retryTime: 50 });
  let refusalCount = 0;
  replication.error$.subscribe((error) => { refusalCount += error.parameters.body?.error === 'forbidden' ? 1 : 0; });
  await waitUntil(() => refusalCount >= 1);

  await records.insert({ id: 'c1:other', note: 'valid' });
  const expectedRefusalCount = refusalCount + 5;
  await waitUntil(() => refusalCount >= expectedRefusalCount);

  const { status } = await clinic.sendRequest('GET', '/c1:other');
  await replication.cancel();
  assert.equal(status, 404, 'G3 is fixed, so this test must assert status 200');
});

defineTest('a release is refused while an unmodified RxDB repeats a refused write', async ({ context, clinic }) => {
  const { id } = await (await saveOrder(clinic, ['c1:erased']))();
  const { records, startReplication } = await createRxDbDevice(context, clinic);
  await records.insert({ id: 'c1:erased', note: 'secret' });
  const replication = startReplication({ retryTime: 50 });
  let refusalCount = 0;
  replication.error$.subscribe((error) => { refusalCount += error.parameters.body?.error === 'forbidden' ? 1 : 0; });
  await waitUntil(() => refusalCount >= 2);

  const { status, json } = await clinic.sendRequest('POST', `/_erasures/${id}/release`, {});

  assert.deepEqual([status, /repeats/.test(json.reason)], [409, true]);
  await replication.cancel();
  await waitUntil(async () => (await clinic.sendRequest('POST', `/_erasures/${id}/release`, {})).status === 200);
  assert.equal((await clinic.sendRequest('GET', '/c1:erased')).status, 404);
});
