'use strict';

// _find and _index.

const assert = require('node:assert/strict');
const {
  assertError, defineTest, getIds, insertDocuments, purgeRevisions, sendRequest, waitUntil,
} = require('./fixtures');

defineTest('find: comparison, combination and array operators with projection', async ({ db }) => {
  await db.bulk({ docs: [
    { _id: 'a', age: 30, address: { city: 'Oslo' }, tags: ['x'] },
    { _id: 'b', age: 40, address: { city: 'Rome' }, tags: ['x', 'y'] },
    { _id: 'c', age: 50 },
  ] });
  for (const [selector, expectedIds] of [
    [{ age: { $gt: 30, $lte: 50 } }, ['b', 'c']],
    [{ 'address.city': 'Oslo' }, ['a']],
    [{ $or: [{ age: { $in: [30] } }, { tags: { $exists: false } }] }, ['a', 'c']],
    [{ tags: { $elemMatch: { $eq: 'y' } } }, ['b']],
  ]) {
    await waitUntil(async () => assert.deepEqual((await db.find({ selector, fields: ['_id'] })).docs, expectedIds.map((id) => ({ _id: id }))));
  }
});

defineTest('find: an index supports sort and bookmark pagination', async ({ db }) => {
  await insertDocuments(db, ['a', 'b', 'c']);
  assert.equal((await db.createIndex({ index: { fields: ['index'] } })).result, 'created');
  const query = { selector: { index: { $gte: 0 } }, sort: [{ index: 'desc' }], limit: 2 };
  await waitUntil(async () => {
    const page = await db.find(query);
    assert.deepEqual(getIds(page.docs), ['c', 'b']);
    assert.deepEqual(getIds((await db.find({ ...query, bookmark: page.bookmark })).docs), ['a']);
  });
});

defineTest('find: a purged document disappears from an existing index', async ({ db, path }) => {
  const revs = await insertDocuments(db, ['a', 'b']);
  await db.createIndex({ index: { fields: ['index'] } });
  const query = { selector: { index: { $gte: 0 } }, sort: ['index'] };
  await waitUntil(async () => assert.deepEqual(getIds((await db.find(query)).docs), ['a', 'b']));
  await purgeRevisions(path, { a: [revs.a] });
  await waitUntil(async () => assert.deepEqual(getIds((await db.find(query)).docs), ['b']));
});

defineTest('find: an unknown operator or a sort without an index returns 400', async ({ path }) => {
  assertError(await sendRequest('POST', `${path}/_find`, { json: { selector: { a: { $unknown: 1 } } } }), 400, 'invalid_operator');
  assertError(await sendRequest('POST', `${path}/_find`, { json: { selector: { a: 1 }, sort: ['b'] } }), 400, 'no_usable_index');
});
