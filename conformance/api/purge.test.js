'use strict';

// Purges.

const assert = require('node:assert/strict');
const {
  LOSING_REV, ROOT_REV, UNKNOWN_REV, WINNING_REV, assertAllDocsIds, assertError, defineTest, insertConflict,
  insertDocuments, purgeRevisions, sendRequest, waitForChanges, waitForMissingDocument, waitUntil,
} = require('./fixtures');

defineTest('purge: the only leaf disappears from GET, _all_docs, _changes and counts', async ({ db, path }) => {
  const revs = await insertDocuments(db, ['a', 'b']);
  const response = await purgeRevisions(path, { a: [revs.a] });
  assert.deepEqual([response.status, response.json.purged], [201, { a: [revs.a] }]);
  assert.ok('purge_seq' in response.json);
  await waitForMissingDocument(`${path}/a`);
  await assertAllDocsIds(path, {}, ['b']);
  await waitForChanges(path, '', ['b']);
  await waitUntil(async () => {
    const info = await db.info();
    assert.deepEqual([info.doc_count, info.doc_del_count], [1, 0]);
  });
});

defineTest('purge: a tombstone is removed with its ancestors and attachments', async ({ db, path }) => {
  const { rev } = await db.attachment.insert('a', 'scan', Buffer.from('data'), 'image/png');
  const deletion = await db.insert({ _id: 'a', _rev: rev, _deleted: true });
  assert.deepEqual((await purgeRevisions(path, { a: [deletion.rev] })).json.purged, { a: [deletion.rev] });
  await waitForMissingDocument(`${path}/a`);
  await waitForMissingDocument(`${path}/a?rev=${rev}`);
  await waitForMissingDocument(`${path}/a/scan?rev=${rev}`);
  await waitForChanges(path, '', []);
});

defineTest('purge: removing the winning leaf promotes the other leaf and emits a change', async ({ db, path }) => {
  await insertConflict(db, 'a');
  const since = encodeURIComponent((await waitForChanges(path, '', ['a'])).last_seq);
  assert.deepEqual((await purgeRevisions(path, { a: [WINNING_REV] })).json.purged, { a: [WINNING_REV] });
  await waitUntil(async () => {
    assert.deepEqual(await db.get('a', { conflicts: true }), { _id: 'a', _rev: LOSING_REV, branch: 'b' });
    const { results } = await waitForChanges(path, `since=${since}&style=all_docs`, ['a']);
    assert.deepEqual(results[0].changes, [{ rev: LOSING_REV }]);
  });
});

defineTest('purge: a non-leaf revision leaves the document unchanged', async ({ db, path }) => {
  const first = await db.insert({ _id: 'a', value: 1 });
  const second = await db.insert({ _id: 'a', _rev: first.rev, value: 2 });
  const response = await purgeRevisions(path, { a: [first.rev] });
  assert.deepEqual([response.status, response.json.purged], [201, { a: [] }]);
  assert.equal((await db.get('a'))._rev, second.rev);
});

defineTest('purge: an unknown revision or id returns an empty list', async ({ db, path }) => {
  const revs = await insertDocuments(db, ['a']);
  const response = await purgeRevisions(path, { a: [UNKNOWN_REV], absent: [UNKNOWN_REV] });
  assert.deepEqual([response.status, response.json.purged], [201, { a: [], absent: [] }]);
  assert.equal((await db.get('a'))._rev, revs.a);
});

defineTest('purge: a purged id can be created again with an identical body', async ({ db, path }) => {
  const { rev } = await db.insert({ _id: 'a', value: 1 });
  await purgeRevisions(path, { a: [rev] });
  await waitForMissingDocument(`${path}/a`);
  const created = await db.insert({ _id: 'a', value: 1 });
  assert.deepEqual(await db.get('a'), { _id: 'a', _rev: created.rev, value: 1 });
});

defineTest('purge: a malformed request returns 400', async ({ path }) => {
  for (const body of [[], { a: ROOT_REV }, { a: ['invalid'] }]) {
    assertError(await purgeRevisions(path, body), 400, 'bad_request');
  }
});

defineTest('purge: _purged_infos_limit can be set and read', async ({ path }) => {
  assert.deepEqual((await sendRequest('PUT', `${path}/_purged_infos_limit`, { json: 1234 })).json, { ok: true });
  await waitUntil(async () => assert.equal((await sendRequest('GET', `${path}/_purged_infos_limit`)).json, 1234));
});
