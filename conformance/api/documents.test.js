'use strict';

// The server, databases and single documents.

const assert = require('node:assert/strict');
const crypto = require('node:crypto');
const {
  BACKGROUND_TASK_TIMEOUT_MS, HASH_A, HASH_D, LOSING_REV, WINNING_REV, assertAllDocsIds, assertError, defineTest,
  insertConflict, insertDocuments, nano, sendRequest, waitUntil,
} = require('./fixtures');

defineTest('server: GET / returns the welcome object', async () => {
  const info = await nano.info();
  assert.equal(info.couchdb, 'Welcome');
  assert.match(info.version, /^\d+\.\d+\.\d+/);
  assert.equal(typeof info.uuid, 'string');
});

defineTest('server: _up reports ok and _uuids returns distinct values', async () => {
  assert.equal((await sendRequest('GET', '/_up')).json.status, 'ok');
  assert.equal(new Set((await nano.uuids(5)).uuids).size, 5);
});

defineTest('databases: create, list, HEAD and delete', async ({ databaseName, path }) => {
  await waitUntil(async () => assert.ok((await nano.db.list()).includes(databaseName)));
  assert.equal((await sendRequest('HEAD', path)).status, 200);
  assert.deepEqual(await nano.db.destroy(databaseName), { ok: true });
  await waitUntil(async () => assertError(await sendRequest('GET', path), 404, 'not_found'));
});

defineTest('databases: a duplicate name returns 412 and an illegal name returns 400', async ({ databaseName, path }) => {
  assertError(await sendRequest('PUT', path), 412, 'file_exists');
  assertError(await sendRequest('PUT', `/${databaseName.toUpperCase()}`), 400, 'illegal_database_name');
});

defineTest('databases: info counts live and deleted documents', async ({ db, databaseName }) => {
  const revs = await insertDocuments(db, ['a', 'b', 'c']);
  await db.destroy('a', revs.a);
  await waitUntil(async () => {
    const info = await db.info();
    assert.deepEqual([info.db_name, info.doc_count, info.doc_del_count], [databaseName, 2, 1]);
    assert.ok('update_seq' in info && 'purge_seq' in info);
  });
});

defineTest('databases: a name can contain an encoded slash', async ({ databaseName, deferCleanup }) => {
  const nestedName = `${databaseName}/clinic`;
  await nano.db.create(nestedName);
  deferCleanup(() => nano.db.destroy(nestedName));
  assert.equal((await nano.db.get(nestedName)).db_name, nestedName);
});

defineTest('databases: _compact returns 202 and preserves the current revision', async ({ db, path }) => {
  const first = await db.insert({ _id: 'a', value: 1 });
  await db.insert({ _id: 'a', _rev: first.rev, value: 2 });
  const response = await sendRequest('POST', `${path}/_compact`, { json: {} });
  assert.deepEqual([response.status, response.json], [202, { ok: true }]);
  await waitUntil(async () => assert.equal((await db.info()).compact_running, false), BACKGROUND_TASK_TIMEOUT_MS);
  assert.equal((await db.get('a')).value, 2);
});

defineTest('crud: PUT returns 201 with id, rev and ETag', async ({ db, path }) => {
  const { status, json, headers } = await sendRequest('PUT', `${path}/a`, { json: { value: 1 } });
  assert.equal(status, 201);
  assert.match(json.rev, /^1-[0-9a-f]{32}$/);
  assert.deepEqual(json, { ok: true, id: 'a', rev: json.rev });
  assert.equal(headers.etag, `"${json.rev}"`);
  assert.deepEqual(await db.get('a'), { _id: 'a', _rev: json.rev, value: 1 });
});

defineTest('crud: POST generates an id', async ({ db }) => {
  const { id } = await db.insert({ value: 1 });
  assert.equal((await db.get(id)).value, 1);
});

defineTest('crud: an update accepts the revision in the body, the query or If-Match', async ({ db, path }) => {
  const first = await db.insert({ _id: 'a' });
  const second = await db.insert({ _id: 'a', _rev: first.rev });
  const third = await sendRequest('PUT', `${path}/a?rev=${second.rev}`, { json: {} });
  const fourth = await sendRequest('PUT', `${path}/a`, { json: {}, headers: { 'if-match': `"${third.json.rev}"` } });
  assert.match(fourth.json.rev, /^4-/);
});

defineTest('crud: DELETE leaves a tombstone that a new PUT extends', async ({ db, path }) => {
  const { rev } = await db.insert({ _id: 'a', value: 1 });
  const deletion = await sendRequest('DELETE', `${path}/a?rev=${rev}`);
  assert.equal(deletion.status, 200);
  assert.deepEqual((await sendRequest('GET', `${path}/a`)).json, { error: 'not_found', reason: 'deleted' });
  assert.deepEqual(await db.get('a', { rev: deletion.json.rev }), { _id: 'a', _rev: deletion.json.rev, _deleted: true });
  assert.match((await db.insert({ _id: 'a', value: 2 })).rev, /^3-/);
});

defineTest('crud: HEAD returns the ETag and If-None-Match returns 304', async ({ db, path }) => {
  const { rev } = await db.insert({ _id: 'a' });
  assert.equal((await db.head('a')).etag, `"${rev}"`);
  assert.equal((await sendRequest('GET', `${path}/a`, { headers: { 'if-none-match': `"${rev}"` } })).status, 304);
});

defineTest('crud: revs and revs_info list the history, newest first', async ({ db }) => {
  const first = await db.insert({ _id: 'a', value: 1 });
  const second = await db.insert({ _id: 'a', _rev: first.rev, value: 2 });
  const revs = [second.rev, first.rev];
  assert.deepEqual((await db.get('a', { revs: true }))._revisions, { start: 2, ids: revs.map((rev) => rev.slice(2)) });
  assert.deepEqual((await db.get('a', { revs_info: true }))._revs_info.map((info) => info.rev), revs);
});

defineTest('conflicts: a missing or stale revision returns 409', async ({ db, path }) => {
  const { rev } = await db.insert({ _id: 'a', value: 1 });
  await db.insert({ _id: 'a', _rev: rev, value: 2 });
  assertError(await sendRequest('PUT', `${path}/a`, { json: { value: 3 } }), 409, 'conflict');
  assertError(await sendRequest('PUT', `${path}/a`, { json: { _rev: rev, value: 3 } }), 409, 'conflict');
  assertError(await sendRequest('DELETE', `${path}/a?rev=${rev}`), 409, 'conflict');
});

defineTest('conflicts: the higher hash wins at equal depth', async ({ db }) => {
  await insertConflict(db, 'a');
  assert.equal((await db.get('a'))._rev, WINNING_REV);
  assert.equal((await db.get('a', { rev: LOSING_REV })).branch, 'b');
});

defineTest('conflicts: depth is compared numerically', async ({ db }) => {
  await db.bulk({ new_edits: false, docs: [{ _id: 'a', _rev: `9-${HASH_D}` }, { _id: 'a', _rev: `10-${HASH_A}` }] });
  await waitUntil(async () => assert.equal((await db.get('a'))._rev, `10-${HASH_A}`));
});

defineTest('conflicts: deleting the winner promotes the live leaf', async ({ db }) => {
  await insertConflict(db, 'a');
  const deletion = await db.destroy('a', WINNING_REV);
  await waitUntil(async () => {
    const document = await db.get('a', { conflicts: true, deleted_conflicts: true });
    assert.deepEqual([document._rev, document._conflicts, document._deleted_conflicts], [LOSING_REV, undefined, [deletion.rev]]);
  });
});

for (const [description, id] of [
  ['slashes', 'clinic/7/patient'],
  ['non-ASCII characters', 'pätient-患者-😀'],
  ['a plus sign and a space', 'a+b c'],
  ['URL delimiters', 'a?b#c&d=e%20f:g'],
]) {
  defineTest(`ids: an id with ${description} round-trips`, async ({ db, path }) => {
    const { rev } = await db.insert({ value: 1 }, id);
    assert.equal((await db.get(id))._id, id);
    await assertAllDocsIds(path, { key: id }, [id]);
    assert.equal((await db.destroy(id, rev)).id, id);
  });
}

defineTest('ids: a design document is addressable with a literal or encoded slash', async ({ db, path }) => {
  await db.insert({ _id: '_design/app' });
  assert.equal((await sendRequest('GET', `${path}/_design/app`)).json._id, '_design/app');
  const response = await sendRequest('GET', `${path}/_design%2Fapp`);
  if (response.status === 301) assert.match(response.headers.location, /\/_design\/app$/);
  else assert.equal(response.json._id, '_design/app');
});

defineTest('ids: a reserved, empty or non-string id returns 400', async ({ path }) => {
  for (const id of ['_reserved', '', 7]) {
    assertError(await sendRequest('POST', path, { json: { _id: id } }), 400, 'illegal_docid');
  }
});

defineTest('json: integers above 64 bits and doubles keep their values', async ({ path }) => {
  const body = '{"odd":9007199254740993,"large":-123456789012345678901234567890,"fraction":0.1,"exponent":1.5e300}';
  assert.equal((await sendRequest('PUT', `${path}/a`, { body })).status, 201);
  const { text, json } = await sendRequest('GET', `${path}/a`);
  assert.match(text, /"odd":\s*9007199254740993\s*[,}]/);
  assert.match(text, /"large":\s*-123456789012345678901234567890\s*[,}]/);
  assert.deepEqual([json.fraction, json.exponent], [0.1, 1.5e300]);
});

defineTest('json: Unicode, escapes, nesting and member order round-trip', async ({ db, path }) => {
  const content = { z: 'é e\u0301 患者 😀 \u0000\n"\\\u2028', ключ: [null, true, [], {}], '': { _nested: 1 }, a: '' };
  await db.insert({ _id: 'a', content });
  assert.equal(JSON.stringify((await db.get('a')).content), JSON.stringify(content));
  await sendRequest('PUT', `${path}/b`, { body: '{"value":"\\ud83d\\ude00"}' });
  assert.equal((await db.get('b')).value, '😀');
});

defineTest('json: a 1 MiB document round-trips', async ({ db }) => {
  const value = crypto.randomBytes(512 * 1024).toString('hex');
  await db.insert({ _id: 'a', value });
  assert.ok((await db.get('a')).value === value, 'the returned value differs from the written value');
});
