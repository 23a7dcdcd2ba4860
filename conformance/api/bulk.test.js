'use strict';

// Batch requests, and the endpoints that replicators use.

const assert = require('node:assert/strict');
const {
  HASH_A, HASH_B, LOSING_REV, ROOT_REV, UNKNOWN_REV, WINNING_REV, assertAllDocsIds, assertError, defineTest,
  encodeJsonQuery, getIds, insertConflict, insertDocuments, sendRequest, waitForChanges, waitForMissingDocument,
  waitUntil,
} = require('./fixtures');

defineTest('bulk_docs: results follow request order and report conflicts per document', async ({ db, path }) => {
  await db.insert({ _id: 'existing', value: 1 });
  const { status, json } = await sendRequest('POST', `${path}/_bulk_docs`, { json: { docs: [{ _id: 'z' }, { _id: 'existing' }, {}, { _id: 'a' }] } });
  assert.equal(status, 201);
  assert.deepEqual(json.map((result) => result.error ?? result.ok), [true, 'conflict', true, true]);
  assert.deepEqual(getIds([json[0], json[1], json[3]]), ['z', 'existing', 'a']);
});

defineTest('bulk_docs: one request updates and deletes', async ({ db, path }) => {
  const revs = await insertDocuments(db, ['a', 'b']);
  await db.bulk({ docs: [{ _id: 'a', _rev: revs.a, value: 2 }, { _id: 'b', _rev: revs.b, _deleted: true }] });
  assert.equal((await db.get('a')).value, 2);
  await assertAllDocsIds(path, {}, ['a']);
});

defineTest('bulk_docs: new_edits=false stores the given history and is idempotent', async ({ db }) => {
  const document = { _id: 'a', _rev: LOSING_REV, _revisions: { start: 2, ids: [HASH_B, HASH_A] }, value: 1 };
  assert.deepEqual(await db.bulk({ docs: [document], new_edits: false }), []);
  assert.deepEqual(await db.bulk({ docs: [document], new_edits: false }), []);
  assert.deepEqual(await db.get('a', { revs: true, conflicts: true }), document);
});

defineTest('bulk_docs: an empty docs array succeeds and a missing one returns 400', async ({ db, path }) => {
  assert.deepEqual(await db.bulk({ docs: [] }), []);
  assertError(await sendRequest('POST', `${path}/_bulk_docs`, { json: {} }), 400, 'bad_request');
});

defineTest('bulk_get: returns requested revisions with history and per-document errors', async ({ db, path }) => {
  await insertConflict(db, 'a');
  const { json } = await sendRequest('POST', `${path}/_bulk_get?revs=true`, { json: { docs: [{ id: 'a', rev: LOSING_REV }, { id: 'absent' }] } });
  assert.deepEqual(getIds(json.results), ['a', 'absent']);
  assert.deepEqual(json.results[0].docs[0].ok._revisions, { start: 2, ids: [HASH_B, HASH_A] });
  assert.equal(json.results[1].docs[0].error.error, 'not_found');
});

defineTest('bulk_get: latest=true resolves an ancestor to its leaf', async ({ db, path }) => {
  const first = await db.insert({ _id: 'a', value: 1 });
  const second = await db.insert({ _id: 'a', _rev: first.rev, value: 2 });
  await waitUntil(async () => {
    const { json } = await sendRequest('POST', `${path}/_bulk_get?latest=true`, { json: { docs: [{ id: 'a', rev: first.rev }] } });
    assert.deepEqual(json.results[0].docs.map((entry) => entry.ok._rev), [second.rev]);
  });
});

defineTest('revs_diff: reports only unknown revisions, with possible ancestors', async ({ db, path }) => {
  await insertConflict(db, 'a');
  await waitUntil(async () => {
    const { json } = await sendRequest('POST', `${path}/_revs_diff`, { json: { a: [ROOT_REV, WINNING_REV, UNKNOWN_REV], b: [ROOT_REV] } });
    assert.deepEqual(json.a.missing, [UNKNOWN_REV]);
    assert.deepEqual(json.a.possible_ancestors.sort(), [LOSING_REV, WINNING_REV]);
    assert.deepEqual(json.b, { missing: [ROOT_REV] });
    assert.deepEqual((await sendRequest('POST', `${path}/_revs_diff`, { json: { a: [LOSING_REV] } })).json, {});
  });
});

defineTest('open_revs: all returns every leaf', async ({ db, path }) => {
  await insertConflict(db, 'a');
  const { json } = await sendRequest('GET', `${path}/a?open_revs=all`);
  assert.deepEqual(json.map((entry) => entry.ok._rev).sort(), [LOSING_REV, WINNING_REV]);
});

defineTest('open_revs: a list marks unknown revisions as missing', async ({ db, path }) => {
  await insertConflict(db, 'a');
  const { json } = await sendRequest('GET', `${path}/a?${encodeJsonQuery({ open_revs: [LOSING_REV, UNKNOWN_REV] })}`);
  assert.deepEqual(json.filter((entry) => entry.ok).map((entry) => entry.ok._rev), [LOSING_REV]);
  assert.deepEqual(json.filter((entry) => entry.missing), [{ missing: UNKNOWN_REV }]);
});

defineTest('open_revs: Accept multipart/mixed returns one part per leaf', async ({ db, path }) => {
  await insertConflict(db, 'a');
  const { headers, text } = await sendRequest('GET', `${path}/a?open_revs=all`, { headers: { accept: 'multipart/mixed' } });
  const [, boundary] = headers['content-type'].match(/^multipart\/mixed;\s*boundary="?([^"]+)"?$/);
  const parts = text.split(`--${boundary}`).slice(1, -1);
  assert.deepEqual(parts.map((part) => JSON.parse(part.split('\r\n\r\n')[1])._rev).sort(), [LOSING_REV, WINNING_REV]);
});

defineTest('local_docs: create, update and delete use 0-N revisions', async ({ db, path }) => {
  assert.equal((await db.insert({ value: 1 }, '_local/a')).rev, '0-1');
  assert.equal((await db.insert({ _rev: '0-1', value: 2 }, '_local/a')).rev, '0-2');
  await waitUntil(async () => assert.deepEqual(await db.get('_local/a'), { _id: '_local/a', _rev: '0-2', value: 2 }));
  await db.destroy('_local/a', '0-2');
  await waitForMissingDocument(`${path}/_local/a`);
});

defineTest('local_docs: listed by _local_docs but not by _all_docs or _changes', async ({ db, path }) => {
  await db.insert({}, '_local/a');
  await waitUntil(async () => assert.ok(getIds((await sendRequest('GET', `${path}/_local_docs`)).json.rows).includes('_local/a')));
  await assertAllDocsIds(path, {}, []);
  await waitForChanges(path, '', []);
});
