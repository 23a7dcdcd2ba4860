'use strict';

// Partitioned databases, through nano and PouchDB.

const assert = require('node:assert/strict');
const { spawn } = require('node:child_process');
const { randomBytes } = require('node:crypto');
const { once } = require('node:events');
const fs = require('node:fs/promises');
const os = require('node:os');
const { Readable } = require('node:stream');
const { test } = require('node:test');
const nano = require('nano');
const PouchDB = require('pouchdb').plugin(require('pouchdb-adapter-memory'));
const { Database, getSortedIds } = require('./client');

/** With one shard, all partitions share it. */
function defineTest(name, runTest, shardCounts = [1, 8]) {
  for (const q of shardCounts) {
    test(`partition: ${name} (q=${q})`, { timeout: 60000 }, async (context) => {
      const database = new Database(process.env.COUCH_URL, `conformance_${randomBytes(8).toString('hex')}`);
      await nano(process.env.COUCH_URL).db.create(database.name, { partitioned: true, q });
      context.after(() => database.sendRequest('DELETE', ''));
      const db = nano(database.urlWithCredentials);
      const docs = ['a', 'b', 'b1', 'ü'].flatMap((clinic) => [1, 2, 3].map((rank) => ({ _id: `${clinic}:${rank}`, rank, notes: rank > 1 ? 'severe asthma' : 'healthy' })));
      await db.bulk({ docs: [...docs, { _id: '_design/search', nouveau: { text: { fields: ['notes'] } } }] });
      await runTest({ context, database, db });
    });
  }
}

defineTest('ids need a partition', async ({ database, db }) => {
  assert.deepEqual((await db.info()).props, { partitioned: true });
  for (const _id of ['plain', ':1', 'a:', 'a:_1', undefined]) {
    await assert.rejects(db.insert({ _id }), { statusCode: 400, error: 'illegal_docid' });
  }
  await assert.rejects(db.bulk({ docs: [{ _id: 'a:new' }, { _id: 'plain' }] }), { statusCode: 400, error: 'illegal_docid' });
  await assert.rejects(db.get('a:new'), { statusCode: 404 });
  await db.insert({ _id: '_local/checkpoint' });
  assert.equal((await database.sendRequest('GET', '/_partition/_a/_all_docs')).status, 400);
});

defineTest('_all_docs lists and counts one partition', async ({ database, db }) => {
  const list = await db.partitionedList('b');
  assert.deepEqual([list.total_rows, list.offset, getSortedIds(list.rows)], [3, 0, ['b:1', 'b:2', 'b:3']]);
  const page = await db.partitionedList('b', { descending: true, startkey: 'b:2', endkey: 'a' });
  assert.deepEqual([page.total_rows, page.offset, page.rows.map((row) => row.id)], [3, 1, ['b:2', 'b:1']]);
  const { rows } = await database.fetchJson('POST', '/_partition/b/_all_docs', { keys: ['a:1', 'b:1'] });
  assert.deepEqual(rows.map((row) => row.error ?? row.id), ['not_found', 'b:1']);
  assert.equal((await db.partitionInfo('ü')).doc_count, 3);
  assert.deepEqual((await db.partitionedList('absent')).rows, []);
});

defineTest('_find selects in one partition, with and without an index', async ({ db }) => {
  const findIds = async (query) => (await db.partitionedFind('b', query)).docs.map((doc) => doc._id);
  assert.deepEqual(await findIds({ selector: { rank: { $gt: 1 } } }), ['b:2', 'b:3']);
  await db.createIndex({ index: { fields: ['rank'] }, partitioned: true });
  assert.deepEqual(await findIds({ selector: { rank: { $gt: 1 } }, sort: [{ rank: 'desc' }] }), ['b:3', 'b:2']);
  assert.equal((await db.find({ selector: { rank: 1 } })).docs.length, 4);
});

defineTest('search pages through one partition and omits a purged document', async ({ database }) => {
  const search = (query) => database.fetchJson('GET', `/_partition/b/_design/search/_nouveau/text?${new URLSearchParams(query)}`);
  const first = await search({ q: '"severe asthma"', limit: 1 });
  const second = await search({ q: '"severe asthma"', bookmark: first.bookmark });
  assert.deepEqual([first.total_hits, getSortedIds([...first.hits, ...second.hits])], [2, ['b:2', 'b:3']]);

  await database.fetchJson('POST', '/_purge', { 'b:2': '*' });

  assert.deepEqual(getSortedIds((await search({ q: '*:*' })).hits), ['b:1', 'b:3']);
  assert.equal((await database.fetchJson('GET', '/_design/search/_nouveau/text?q=asthma')).total_hits, 7);
});

defineTest('search ranks, folds accents and counts, and _aggregate uses an index on elements', async ({ database, db }) => {
  const text = { fields: ['name'], default_analyzer: 'simple_asciifolding', value_fields: { 'codes.code': 'string' } };
  const createPatient = (_id, name, fee) => ({ _id, name, fee, codes: [{ code: 'J45' }] });
  await db.bulk({ docs: [{ _id: '_design/names', nouveau: { text } }, createPatient('a:4', 'Müller', 1), createPatient('b:4', 'Zoë Muller', 0.1), createPatient('b:5', 'Müller', 0.2)] });
  await db.createIndex({ index: { fields: ['codes.[].code'] } });

  const page = await database.fetchJson('POST', '/_partition/b/_design/names/_nouveau/text', { q: 'muller', counts: ['codes.code'], highlight_fields: ['name'] });
  assert.deepEqual(page.hits.map((hit) => hit.highlights.name), [['<em>Müller</em>'], ['Zoë <em>Muller</em>']]);
  assert.deepEqual(page.counts, { 'codes.code': { J45: 2 } });
  const report = { selector: { codes: { $elemMatch: { code: 'J45' } } }, aggregates: { fees: { $sum: 'fee' } } };
  assert.deepEqual(await database.fetchJson('POST', '/_partition/b/_aggregate', report), { rows: [{ key: [], count: 2, fees: 0.3 }] });
}, [1]);

defineTest('PouchDB syncs with one partition, and gets a refusal for each other id', async ({ context, database, db }) => {
  const device = new PouchDB(database.name, { adapter: 'memory' });
  context.after(() => device.destroy());
  const remote = new PouchDB(database.getPartition('b').urlWithCredentials);
  const [serverScan, deviceScan] = [randomBytes(300000), randomBytes(300000)];
  await db.attachment.insert('b:scan', 'pages/1', serverScan, 'image/png');
  await db.destroy('b:3', (await db.get('b:3'))._rev);
  await device.bulkDocs([{ _id: 'b:photo', _attachments: { photo: { content_type: 'image/png', data: deviceScan } } }, { _id: 'a:1' }, { _id: '_design/app' }]);

  const { push } = await device.sync(remote, { batch_size: 2 });

  assert.deepEqual(push.errors.map((error) => `${error.id} ${error.name}`).sort(), ['_design/app forbidden', 'a:1 forbidden']);
  assert.deepEqual(getSortedIds((await device.changes()).results), ['_design/app', 'a:1', 'b:1', 'b:2', 'b:3', 'b:photo', 'b:scan']);
  assert.deepEqual([await device.getAttachment('b:scan', 'pages/1'), await db.attachment.get('b:photo', 'photo')].map((bytes) => Buffer.from(bytes)), [serverScan, deviceScan]);
  assert.equal((await db.get('a:1', { conflicts: true }))._conflicts, undefined);
  const info = await remote.info();
  assert.deepEqual([info.doc_count, info.doc_del_count, info.sizes.active > 0], [4, 1, true]);
  assert.equal(await remote.id(), await new PouchDB(`${process.env.SECOND_NODE_URL}/${database.name}/_partition/b`).id());

  const pull = device.replicate.from(remote, { live: true });
  await new Promise((resolve) => pull.once('paused', resolve));
  const change = new Promise((resolve) => pull.once('change', resolve));
  await db.insert({ _id: 'b1:live' });
  await db.insert({ _id: 'b:live' });
  assert.deepEqual((await change).docs.map((doc) => doc._id), ['b:live']);
  pull.cancel();
  await pull;
});

defineTest('each partition has its own local documents', async ({ database }) => {
  const endpoints = [database, database.getPartition('a'), database.getPartition('b')];
  for (const [index, endpoint] of endpoints.entries()) await endpoint.fetchJson('PUT', '/_local/checkpoint', { index });

  await endpoints[1].fetchJson('DELETE', '/_local/checkpoint');
  await endpoints[2].fetchJson('POST', '/_bulk_docs', { docs: [{ _id: '_local/checkpoint', index: 3 }] });

  const replies = await Promise.all(endpoints.map((endpoint) => endpoint.sendRequest('GET', '/_local/checkpoint')));
  assert.deepEqual(replies.map(({ json }) => json.error ?? `${json._id} ${json.index}`), ['_local/checkpoint 0', 'not_found', '_local/checkpoint 3']);
});

defineTest('the answer for an id of another partition does not depend on that document', async ({ database, db }) => {
  const partition = database.getPartition('b');
  const { _rev } = await db.get('a:1');
  await database.fetchJson('POST', '/_purge', { 'a:2': '*' });

  assert.deepEqual(await partition.fetchJson('POST', '/_revs_diff', { 'a:1': [_rev] }), { 'a:1': { missing: [_rev] } });
  assert.deepEqual(await partition.fetchJson('POST', '/_purge_diff', { 'a:2': [] }), {});
  for (const path of ['/a:1', '/a:absent', '/a:1/scan', '/_design/search']) assert.equal((await partition.sendRequest('GET', path)).status, 403);
});

defineTest('only the parameter `partition` accepts a token of the database', async ({ database, db }) => {
  const { update_seq: since } = await db.info();
  await db.bulk({ docs: [{ _id: 'a:4' }, { _id: 'b:4' }] });

  const feed = await database.fetchJson('GET', `/_changes?partition=b&since=${since}`);

  assert.deepEqual(getSortedIds(feed.results), ['b:4']);
  assert.deepEqual((await database.fetchJson('GET', `/_partition/b/_changes?since=${feed.last_seq}`)).results, []);
  assert.equal((await database.sendRequest('GET', `/_partition/b/_changes?since=${since}`)).status, 400);
});

defineTest('the example application syncs as a user of one partition', async ({ context, database }) => {
  const users = new Database(process.env.COUCH_URL, '_users');
  await users.sendRequest('PUT', '');
  await users.fetchJson('PUT', `/org.couchdb.user:${database.name}`, { name: database.name, type: 'user', password: 'change-me-now', roles: ['clinic:c17'] });
  await database.fetchJson('PUT', '/_security', { partitions: { writers: ['clinic:{partition}'] } });
  await database.fetchJson('PUT', '/c17:r1', { patient: 'p1', note: 'asthma' });
  const { update_seq: since } = await database.fetchJson('GET', '/_partition/c17');
  const url = Object.assign(new URL(database.url), { username: database.name, password: 'change-me-now' });
  const cwd = await fs.mkdtemp(`${os.tmpdir()}/purgedb-example-`);

  const example = spawn('node', [`${__dirname}/../examples/clinic-sync.mjs`, url, 'c17', 'p2', 'fracture'], { cwd, stdio: ['ignore', 'pipe', 'inherit'] });
  const exit = once(example, 'exit');
  context.after(async () => {
    example.kill();
    await exit;
    await fs.rm(cwd, { recursive: true });
  });

  assert.ok(await Readable.from(example.stdout.iterator({ destroyOnReturn: false })).some((text) => text.includes('c17:r1 p1: asthma')));
  const { results } = await database.fetchJson('GET', `/_partition/c17/_changes?feed=longpoll&include_docs=true&since=${since}`);
  assert.deepEqual(results.map((row) => row.doc.note), ['fracture']);
}, [8]);
