'use strict';

// Partitioned databases, through nano.

const assert = require('node:assert/strict');
const { randomBytes } = require('node:crypto');
const { test } = require('node:test');
const nano = require('nano');
const { Database, getSortedIds } = require('./client');

/** With one shard, all partitions share it. */
function defineTest(name, runTest) {
  for (const q of [1, 8]) {
    test(`partition: ${name} (q=${q})`, { timeout: 60000 }, async (context) => {
      const database = new Database(process.env.COUCH_URL, `conformance_${randomBytes(8).toString('hex')}`);
      await nano(process.env.COUCH_URL).db.create(database.name, { partitioned: true, q });
      context.after(() => database.sendRequest('DELETE', ''));
      const db = nano(database.urlWithCredentials);
      const docs = ['a', 'b', 'b1', 'ü'].flatMap((clinic) => [1, 2, 3].map((rank) => ({ _id: `${clinic}:${rank}`, rank, notes: rank > 1 ? 'severe asthma' : 'healthy' })));
      await db.bulk({ docs: [...docs, { _id: '_design/search', nouveau: { text: { fields: ['notes'] } } }] });
      await runTest({ database, db });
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
