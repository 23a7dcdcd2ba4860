'use strict';

// PurgeDB's replication protocol where it goes beyond the tests in api/ or differs from CouchDB.

const assert = require('node:assert/strict');
const { execFile } = require('node:child_process');
const crypto = require('node:crypto');
const { once } = require('node:events');
const fs = require('node:fs/promises');
const os = require('node:os');
const { test } = require('node:test');
const { setTimeout: sleep } = require('node:timers/promises');
const { promisify } = require('node:util');
const nano = require('nano');
const PouchDB = require('pouchdb').plugin(require('pouchdb-adapter-memory'));
const { Database, createDatabase, createLeaf, createRevision, getSortedIds, runCommand } = require('./client');

function defineTest(name, runTest) {
  test(`replication: ${name}`, { timeout: 120000 }, async (context) => {
    const database = await createDatabase(context, process.env.COUCH_URL);
    const device = new PouchDB(database.name, { adapter: 'memory' });
    context.after(() => device.destroy());
    await runTest({ context, database, device, remote: new PouchDB(database.urlWithCredentials) });
  });
}

function storeLeaves(database, docs) {
  return database.fetchJson('POST', '/_bulk_docs', { docs, new_edits: false });
}

function listErrors(result) {
  return result.errors.map((error) => `${error.id} ${error.name}`).sort();
}

defineTest('an offline device cannot restore a purged revision, its ancestor or its edit', async ({ database, device, remote }) => {
  await storeLeaves(database, ['same', 'ancestor', 'edit', 'erased'].map((id) => createLeaf(id, 'ba')));
  await device.bulkDocs([
    createLeaf('same', 'ba'), createLeaf('ancestor', 'a'),
    createLeaf('edit', 'cba'), createLeaf('erased', 'cba'), createLeaf('other', 'a'),
  ], { new_edits: false });
  const purged = [createRevision(2, 'b')];
  await database.fetchJson('POST', '/_purge', { same: purged, ancestor: purged, edit: purged, erased: '*' });

  const { push } = await device.sync(remote);

  assert.deepEqual([push.status, push.docs_written, push.doc_write_failures], ['complete', 1, 4]);
  assert.deepEqual(listErrors(push), ['ancestor forbidden', 'edit forbidden', 'erased forbidden', 'same forbidden']);
  assert.deepEqual(getSortedIds((await database.fetchJson('GET', '/_changes')).results), ['other']);
  assert.equal((await device.replicate.to(remote)).docs_read, 0);
});

for (const caller of ['an authenticated', 'an anonymous']) {
  defineTest(`${caller} device resends what a restore removed during two live pushes`, async ({ context, database, device, remote }) => {
    await database.fetchJson('PUT', '/_security', { members: { roles: ['_public'] } });
    const target = caller === 'an anonymous' ? new PouchDB(`${new URL(process.env.COUCH_URL).origin}/${database.name}`) : remote;
    const backupFile = `${os.tmpdir()}/${database.name}.backup`;
    await runCommand('backup', database.name, backupFile);
    context.after(() => fs.rm(backupFile));
    const pushes = [0, 1].map(() => device.replicate.to(target, { live: true }));
    context.after(() => pushes.forEach((push) => push.cancel()));
    const pushDocument = async (id) => {
      await device.put({ _id: id });
      const { update_seq: expectedSequence } = await device.info();
      const readCheckpoints = async () => (await database.fetchJson('GET', '/_local_docs?include_docs=true')).rows;
      while (!(await readCheckpoints()).some((row) => row.doc.last_seq === expectedSequence)) await sleep(50);
    };
    // After several checkpoints, the device's history has a session in common with the server's.
    const laterIds = Array.from({ length: 8 }, (_, index) => `after${index}`);
    await pushDocument('before');

    await runCommand('restore', backupFile, '--replace');
    for (const id of laterIds) await pushDocument(id);
    pushes.forEach((push) => push.cancel());
    await Promise.all(pushes);
    assert.equal((await database.sendRequest('GET', '/before')).status, 404);
    await device.replicate.to(target);

    assert.deepEqual(getSortedIds((await database.fetchJson('GET', '/_all_docs')).rows), [...laterIds, 'before']);
  });
}

defineTest('documents that cannot be stored are named and do not block a push', async ({ database, device, remote }) => {
  await device.bulkDocs([{ _id: 'foreign', _rev: '1-abc' }], { new_edits: false });
  await device.bulkDocs([{ _id: 'large', text: 'x'.repeat(9 << 20) }, { _id: 'truncated', text: '😀'[0] }, { _id: 'valid' }]);
  await device.put({ _id: 'video', _attachments: { video: { content_type: 'video/mp4', data: Buffer.alloc(49 << 20) } } });

  const push = await device.replicate.to(remote);

  assert.deepEqual(listErrors(push), ['foreign forbidden', 'large forbidden', 'truncated forbidden', 'video forbidden']);
  assert.deepEqual(getSortedIds((await database.fetchJson('GET', '/_changes')).results), ['valid']);
});

defineTest('a default batch of 100 documents with a 600 kB photo each is pushed', async ({ database, device, remote }) => {
  const photos = Array.from({ length: 100 }, () => crypto.randomBytes(600000));
  await device.bulkDocs(photos.map((data, index) => ({ _id: `visit${index}`, _attachments: { photo: { content_type: 'image/jpeg', data } } })));

  const push = await device.replicate.to(remote);

  assert.deepEqual([push.docs_written, push.doc_write_failures], [photos.length, 0]);
  for (const [index, expected] of photos.entries()) {
    const response = await database.openRequest('GET', `/visit${index}/photo`);
    assert.ok(expected.equals(Buffer.from(await response.arrayBuffer())), `the attachment of visit${index} differs`);
  }
});

defineTest('a device cannot return a record that was deleted before a selector order', async ({ database, device, remote }) => {
  const { rev } = await database.fetchJson('PUT', '/visit', { patient: 'p1' });
  await device.replicate.from(remote);
  await device.put({ _id: 'visit', _rev: rev, patient: 'p1', note: 'offline' });
  await database.fetchJson('DELETE', `/visit?rev=${rev}`);
  const { id } = await database.fetchJson('POST', '/_erasures', { selector: { patient: 'p1' }, reference: 'case 18' });
  while ((await database.fetchJson('GET', `/_erasures/${id}`)).state === 'running');

  assert.deepEqual(listErrors(await device.replicate.to(remote)), ['visit forbidden']);
  assert.equal((await database.sendRequest('GET', '/visit')).status, 404);
});

defineTest('a new offline document under a purged id is refused with an error', async ({ database, device, remote }) => {
  await storeLeaves(database, ['named', 'erased', 'scan', 'deleted', 'recreated'].map((id) => createLeaf(id, 'ba')));
  const purged = [createRevision(2, 'b')];
  await database.fetchJson('POST', '/_purge', { named: purged, erased: '*', scan: purged, deleted: purged, recreated: purged });
  const { rev } = await database.fetchJson('PUT', '/recreated', {});
  const _attachments = { image: { content_type: 'image/png', data: Buffer.alloc(100000, 1) } };
  await device.bulkDocs([{ _id: 'named' }, { _id: 'erased' }, { _id: 'scan', _attachments }, { _id: 'recreated' }, { _id: 'other' }]);
  await device.remove('deleted', (await device.put({ _id: 'deleted' })).rev);
  const deniedIds = [];

  const push = await device.replicate.to(remote).on('denied', (error) => deniedIds.push(error.id));

  const refusedIds = ['deleted', 'erased', 'named', 'recreated', 'scan'];
  assert.deepEqual([push.status, push.docs_written], ['complete', 1]);
  assert.deepEqual(listErrors(push), refusedIds.map((id) => `${id} forbidden`));
  assert.deepEqual(deniedIds.sort(), refusedIds);
  assert.deepEqual(getSortedIds((await database.fetchJson('GET', '/_changes')).results), ['other', 'recreated']);
  assert.deepEqual(await database.fetchJson('GET', '/recreated?conflicts=true'), { _id: 'recreated', _rev: rev });
});

defineTest('an edit of a re-created document is pushed although its generation was purged', async ({ database, device, remote }) => {
  await database.fetchJson('POST', '/_purge', { a: '*' });
  await database.fetchJson('PUT', '/a', {});
  await device.replicate.from(remote);
  const { rev } = await device.put({ ...await device.get('a'), edited: true });
  await device.replicate.to(remote);
  assert.equal((await database.fetchJson('GET', '/a'))._rev, rev);
});

defineTest('a re-created document wins on a device that holds the purged one', async ({ database, device, remote }) => {
  const ids = ['named', 'erased'];
  await storeLeaves(database, ids.map((id) => createLeaf(id, 'fa', { secret: true })));
  await device.replicate.from(remote);
  await database.fetchJson('POST', '/_purge', { named: [createRevision(2, 'f')], erased: '*' });
  for (const id of ids) {
    const created = await database.fetchJson('PUT', `/${id}`, {});
    await device.sync(remote);
    assert.deepEqual(await device.get(id), { _id: id, _rev: created.rev });
    const { rev } = await device.put({ _id: id, _rev: created.rev, edited: true });
    await device.replicate.to(remote);
    assert.deepEqual(await database.fetchJson('GET', `/${id}?conflicts=true`), { _id: id, _rev: rev, edited: true });
  }
});

defineTest('a new branch from a non-leaf that was purged by name is refused', async ({ database }) => {
  await storeLeaves(database, [createLeaf('a', 'cba')]);
  await database.fetchJson('POST', '/_purge', { a: [createRevision(2, 'b')] });
  const rows = await storeLeaves(database, [createLeaf('a', 'dba'), createLeaf('a', 'ea'), createLeaf('a', 'fcba')]);
  assert.deepEqual(rows.map((row) => [row.rev, row.error]), [[createRevision(3, 'd'), 'forbidden']]);
});

defineTest('a pull completes when a purge comes between _changes and _bulk_get', async ({ database, device }) => {
  await storeLeaves(database, [createLeaf('purged', 'a'), createLeaf('retained', 'a')]);
  const purgingRemote = new PouchDB(database.urlWithCredentials, {
    fetch: async (url, options) => {
      if (url.includes('_bulk_get')) await database.fetchJson('POST', '/_purge', { purged: '*' });
      return PouchDB.fetch(url, options);
    },
  });
  assert.equal((await device.replicate.from(purgingRemote)).status, 'complete');
  assert.deepEqual(getSortedIds((await device.allDocs()).rows), ['retained']);
});

defineTest('no read returns a purged leaf, and the other leaf remains', async ({ database }) => {
  await storeLeaves(database, [createLeaf('a', 'ba'), createLeaf('a', 'ca', { secret: true })]);
  const [root, remaining, purged] = [createRevision(1, 'a'), createRevision(2, 'b'), createRevision(2, 'c')];
  await database.fetchJson('POST', '/_purge', { a: [purged] });
  const leaf = { ok: { _id: 'a', _rev: remaining } };
  assert.deepEqual(await database.fetchJson('GET', '/a?open_revs=all'), [leaf]);
  assert.deepEqual(await database.fetchJson('GET', `/a?latest=true&open_revs=["${purged}","${root}"]`), [leaf, { missing: purged }]);
  const { results } = await database.fetchJson('POST', '/_bulk_get', { docs: [{ id: 'a', rev: purged }] });
  assert.equal(results[0].docs[0].error.error, 'not_found');
  assert.deepEqual(await database.fetchJson('POST', '/_revs_diff', { a: [purged, root] }), { a: { missing: [purged] } });
  assert.deepEqual((await database.fetchJson('POST', '/_changes?filter=_selector&style=all_docs', { selector: { secret: true } })).results, []);
});

defineTest('_bulk_get streams large documents in order, and isolates malformed elements', async ({ database }) => {
  const ids = Array.from({ length: 400 }, (_, index) => `id${index}`);
  await storeLeaves(database, ids.map((id, index) => createLeaf(id, 'a', { text: 'x'.repeat(index % 25 === 24 ? 2e6 : 10) })));
  const docs = [...ids.map((id) => ({ id })), {}, { id: 'id0', rev: 'invalid' }];
  const { results } = await database.fetchJson('POST', '/_bulk_get', { docs });
  assert.deepEqual(results.map(({ docs: [entry] }) => entry.ok?._id ?? entry.error.error), [...ids, 'illegal_docid', 'bad_request']);
});

defineTest('every route writes _local documents, and the last write wins', async ({ database }) => {
  assert.equal((await database.fetchJson('POST', '', { _id: '_local/a' })).rev, '0-1');
  await storeLeaves(database, [{ _id: '_local/a', _rev: '0-9', _revisions: { start: 0, ids: ['9'] } }]);
  await Promise.all(Array.from({ length: 8 }, (_, index) => database.fetchJson('PUT', '/_local%2Fa', { index })));
  await database.fetchJson('PUT', '/_local/a', { _rev: '0-1', value: 1 });
  const doc = { _id: '_local/a', _rev: '0-11', value: 1 };
  assert.deepEqual(await database.fetchJson('GET', '/_local_docs?include_docs=true'),
    { total_rows: 1, offset: 0, rows: [{ id: doc._id, key: doc._id, value: { rev: doc._rev }, doc }] });
  assert.equal((await database.fetchJson('DELETE', '/_local/a')).rev, '0-0');
  assert.deepEqual((await database.fetchJson('GET', '/_local_docs')).rows, []);
  assert.equal((await database.fetchJson('GET', '')).doc_del_count, 0);
  assert.equal((await database.sendRequest('PUT', '/a', { _rev: '0-1' })).status, 400);
});

defineTest('_design_docs and the _design filter list only design documents', async ({ database }) => {
  await storeLeaves(database, ['A', '_design/a', '_design/b', 'z'].map((id) => createLeaf(id, 'a')));
  for (const [query, expectedIds] of [
    ['', ['_design/a', '_design/b']], ['descending=true&limit=1', ['_design/b']], ['startkey="a"', []],
    ['startkey="A"&endkey="_design/a"', ['_design/a']], ['keys=["z","_design/a"]', [undefined, '_design/a']],
  ]) {
    const page = await database.fetchJson('GET', `/_design_docs?${query}`);
    assert.deepEqual([page.total_rows, page.rows.map((row) => row.id)], [2, expectedIds], query);
  }
  assert.deepEqual(getSortedIds((await database.fetchJson('GET', '/_changes?filter=_design')).results), ['_design/a', '_design/b']);
});

defineTest('a validation function with a syntax error is refused by every route, and a push goes on', async ({ database, device, remote }) => {
  const design = createLeaf('_design/a', 'a', { validate_doc_update: 'function () {' });
  const { _rev, _revisions, ...newDesign } = design;
  for (const [method, path, body] of [
    ['PUT', '/_design/a', newDesign], ['PUT', '/_design%2Fa', newDesign], ['POST', '', newDesign],
    ['PUT', '/_design/a?new_edits=false', design],
  ]) {
    assert.equal((await database.sendRequest(method, path, body)).status, body === design ? 403 : 400, path);
  }
  assert.equal((await database.fetchJson('POST', '/_bulk_docs', { docs: [newDesign] }))[0].error, 'compilation_error');
  await device.bulkDocs([newDesign, { _id: '_design/b', views: { v: { map: 'function () {}' } } }]);
  assert.equal((await device.replicate.to(remote)).doc_write_failures, 1);
  assert.deepEqual(getSortedIds((await database.fetchJson('GET', '/_changes')).results), ['_design/b']);
  for (const path of ['/_design/b/_list/f/v', '/_design/b/_show/f']) {
    const { status, json } = await database.sendRequest('GET', path);
    assert.deepEqual([status, json.error], [400, 'not_implemented'], path);
  }
});

defineTest('_revs_limit bounds the history, and invalid limits get 400', async ({ database }) => {
  await storeLeaves(database, [createLeaf('a', 'dcba')]);
  await database.fetchJson('PUT', '/_revs_limit', 2);
  assert.equal(await new Database(process.env.SECOND_NODE_URL, database.name).fetchJson('GET', '/_revs_limit'), 2);
  assert.equal((await database.fetchJson('GET', '/a?revs=true'))._revisions.ids.length, 2);
  for (const limit of [0, 1.5, '3', 2 ** 31]) {
    assert.equal((await database.sendRequest('PUT', '/_revs_limit', limit)).status, 400);
  }
});

defineTest('a write through another node wakes every matching feed', async ({ database }) => {
  const filters = [['', {}], ['_doc_ids', { doc_ids: ['b'] }], ['_selector', { selector: { match: true } }]];
  const responses = await Promise.all(Array.from({ length: 300 }, (_, index) => {
    const [filter, body] = filters[index % filters.length];
    return database.openRequest('POST', `/_changes?feed=continuous&limit=1&filter=${filter}`, body);
  }));
  const secondNode = new Database(process.env.SECOND_NODE_URL, database.name);
  await secondNode.fetchJson('PUT', '/_local/checkpoint', { match: true });
  await secondNode.fetchJson('PUT', '/b', { match: true });
  for (const response of responses) {
    const lines = (await response.text()).trim().split('\n').map((line) => JSON.parse(line));
    assert.deepEqual(lines.map((line) => line.id ?? line.pending), ['b', 0]);
  }
});

defineTest('deleting the database ends a waiting feed', async ({ database }) => {
  const response = await database.openRequest('GET', '/_changes?feed=longpoll&heartbeat=50');
  await database.fetchJson('DELETE', '');
  await assert.rejects(response.json());
});

defineTest('a regular expression above its cost limit fails the feed with 400', async ({ database }) => {
  await database.fetchJson('PUT', '/a', { text: 'x'.repeat(1e6) });
  const { status, json } = await database.sendRequest('POST', '/_changes?filter=_selector', { selector: { text: { $regex: 'x{500}y' } } });
  assert.deepEqual([status, json.error], [400, 'bad_arg']);
});

defineTest("nano's spool reads every row and the last token", async ({ database }) => {
  await database.fetchJson('POST', '/_bulk_docs', { docs: [{ _id: 'a' }, { _id: 'b' }, { _id: 'c' }] });
  const ids = [];

  const reader = nano(database.urlWithCredentials).changesReader.spool({ since: 0 });
  const [token] = await once(reader.on('batch', (rows) => ids.push(...rows.map(({ id }) => id))), 'end');

  assert.deepEqual(ids.sort(), ['a', 'b', 'c']);
  assert.notEqual(token, '0');
});

defineTest('a download fails instead of hanging when its document is purged', async ({ database, remote }) => {
  await remote.putAttachment('visit', 'scan', crypto.randomBytes(30e6), 'image/png');
  const response = await remote.fetch('visit/scan');

  await database.fetchJson('POST', '/_purge', { visit: '*' });

  await assert.rejects(response.buffer());
});

defineTest('_bulk_get with attachments=false returns stubs despite atts_since', async ({ database, remote }) => {
  const { rev } = await remote.putAttachment('visit', 'scan', Buffer.from('scan'), 'image/png');

  const { results } = await database.fetchJson('POST', '/_bulk_get?attachments=false', { docs: [{ id: 'visit', rev, atts_since: [] }] });

  assert.equal(results[0].docs[0].ok._attachments.scan.stub, true);
});

defineTest('the example consumer applies a batch of over 8 MiB of ids', async ({ context, database }) => {
  const directory = await fs.mkdtemp(`${os.tmpdir()}/mirror-`);
  context.after(() => fs.rm(directory, { recursive: true }));
  const commandArguments = [require.resolve('../examples/purge-consumer.mjs'), database.url, 'mirror', `${directory}/mirror.json`];
  const runConsumer = async () => (await promisify(execFile)(process.execPath, commandArguments)).stdout;
  const ids = Array.from({ length: 800 }, (_, index) => index + '\x01'.repeat(2000));
  await database.fetchJson('POST', '/_bulk_docs', { docs: ids.map((_id) => ({ _id })) });
  assert.match(await runConsumer(), /^800 documents/m);

  while (ids.length > 0) {
    await database.fetchJson('POST', '/_purge', Object.fromEntries(ids.splice(0, 50).map((id) => [id, '*'])));
  }

  assert.match(await runConsumer(), /^0 documents/m);
});

defineTest('expected failure O4: a pull survives the replacement of an attachment before it is read', async ({ database, device, remote }) => {
  const { rev } = await remote.putAttachment('visit', 'scan', Buffer.from('scan'), 'image/png');
  let replacement;
  const source = new PouchDB(database.urlWithCredentials, {
    async fetch(url, init) {
      if (url.includes('/visit/scan')) await (replacement ??= remote.putAttachment('visit', 'scan', rev, Buffer.from('other'), 'image/png'));
      return PouchDB.fetch(url, init);
    },
  });

  await assert.rejects(device.replicate.from(source), { message: 'batch processing terminated with error' });
  assert.equal((await device.replicate.from(source)).ok, true);
});

defineTest('expected failure: a pull skips a document that is purged before its attachment is read', async ({ database, device, remote }) => {
  await remote.putAttachment('visit', 'scan', Buffer.from('scan'), 'image/png');
  const source = new PouchDB(database.urlWithCredentials, {
    async fetch(url, init) {
      if (url.includes('/visit/scan')) await database.fetchJson('POST', '/_purge', { visit: '*' });
      return PouchDB.fetch(url, init);
    },
  });

  await assert.rejects(device.replicate.from(source), { message: 'batch processing terminated with error' });
  assert.equal((await device.replicate.from(source)).ok, true);
});
