'use strict';

// _all_docs and _changes.

const assert = require('node:assert/strict');
const { setTimeout: sleep } = require('node:timers/promises');
const {
  LOSING_REV, WINNING_REV, assertAllDocsIds, defineTest, getIds, insertConflict, insertDocuments, openRequest,
  sendRequest, waitForChanges, waitUntil,
} = require('./fixtures');

defineTest('all_docs: rows are sorted by UTF-8 bytes', async ({ db, path }) => {
  // U+FF5E precedes U+1F600 in UTF-8 but follows it in UTF-16, the order of Java's String.compareTo.
  const sortedIds = ['10', '9', 'B', '_design/app', 'a', 'é', '\uff5e', '😀'];
  await insertDocuments(db, sortedIds.toReversed());
  await assertAllDocsIds(path, {}, sortedIds);
});

defineTest('all_docs: startkey, endkey, inclusive_end and descending', async ({ db, path }) => {
  await insertDocuments(db, ['a', 'b', 'c', 'd', 'e']);
  await assertAllDocsIds(path, { startkey: 'b', endkey: 'd' }, ['b', 'c', 'd']);
  await assertAllDocsIds(path, { start_key: 'b', end_key: 'd', inclusive_end: false }, ['b', 'c']);
  await assertAllDocsIds(path, { startkey: 'd', endkey: 'b', descending: true }, ['d', 'c', 'b']);
});

defineTest('all_docs: limit, skip, include_docs and total_rows', async ({ db }) => {
  const revs = await insertDocuments(db, ['a', 'b', 'c', 'd']);
  await waitUntil(async () => {
    const page = await db.list({ skip: 2, limit: 1, include_docs: true });
    assert.equal(page.total_rows, 4);
    assert.deepEqual(page.rows, [{ id: 'c', key: 'c', value: { rev: revs.c }, doc: { _id: 'c', _rev: revs.c, index: 2 } }]);
    assert.deepEqual((await db.list({ limit: 0 })).rows, []);
  });
});

defineTest('all_docs: keys preserves order and marks deleted and unknown ids', async ({ db }) => {
  const revs = await insertDocuments(db, ['a', 'b']);
  const deletion = await db.destroy('a', revs.a);
  await waitUntil(async () => assert.deepEqual((await db.fetch({ keys: ['b', 'absent', 'a'] })).rows, [
    { id: 'b', key: 'b', value: { rev: revs.b }, doc: { _id: 'b', _rev: revs.b, index: 1 } },
    { key: 'absent', error: 'not_found' },
    { id: 'a', key: 'a', value: { rev: deletion.rev, deleted: true }, doc: null },
  ]));
});

defineTest('changes: the normal feed has one row per document and marks deletions', async ({ db, path }) => {
  const revs = await insertDocuments(db, ['a', 'b']);
  const update = await db.insert({ _id: 'a', _rev: revs.a, value: 2 });
  await db.destroy('b', revs.b);
  await waitUntil(async () => {
    const feed = await waitForChanges(path, 'include_docs=true', ['a', 'b']);
    const rows = Object.fromEntries(feed.results.map((row) => [row.id, row]));
    assert.deepEqual([rows.a.changes, rows.a.doc.value, rows.b.deleted, feed.pending], [[{ rev: update.rev }], 2, true, 0]);
  });
});

defineTest('changes: since=last_seq returns later changes and since=now returns none', async ({ db, path }) => {
  await insertDocuments(db, ['a', 'b']);
  const feed = await waitForChanges(path, '', ['a', 'b']);
  await db.insert({ _id: 'c' });
  await waitForChanges(path, `since=${encodeURIComponent(feed.last_seq)}`, ['c']);
  await waitForChanges(path, 'since=now', []);
});

defineTest('changes: pagination with limit and since reaches every document', async ({ db }) => {
  const ids = Array.from({ length: 25 }, (_, index) => `id${100 + index}`);
  await insertDocuments(db, ids);
  const receivedIds = new Set();
  let since = 0;
  for (let pageCount = 0; pageCount < ids.length && receivedIds.size < ids.length; pageCount++) {
    const page = await db.changes({ since, limit: 4 });
    assert.ok(page.results.length <= 4, `limit=4 returned ${page.results.length} rows`);
    for (const row of page.results) receivedIds.add(row.id);
    since = page.last_seq;
  }
  assert.deepEqual([...receivedIds].sort(), ids);
});

defineTest('changes: style=all_docs lists every leaf and the default lists the winner', async ({ db, path }) => {
  await insertConflict(db, 'a');
  await waitUntil(async () => {
    const { results } = await waitForChanges(path, 'style=all_docs', ['a']);
    assert.deepEqual(results[0].changes.map((change) => change.rev).sort(), [LOSING_REV, WINNING_REV]);
    assert.deepEqual((await db.changes()).results[0].changes, [{ rev: WINNING_REV }]);
  });
});

defineTest('changes: longpoll blocks until a write', async ({ db, path }) => {
  const since = encodeURIComponent((await db.changes()).last_seq);
  const pendingResponse = sendRequest('GET', `${path}/_changes?feed=longpoll&since=${since}&timeout=20000`);
  assert.equal(await Promise.race([pendingResponse, sleep(300, 'pending')]), 'pending');
  await db.insert({ _id: 'a' });
  assert.deepEqual(getIds((await pendingResponse).json.results), ['a']);
});

defineTest('changes: longpoll returns an empty result at timeout', async ({ path }) => {
  const { json } = await sendRequest('GET', `${path}/_changes?feed=longpoll&since=now&timeout=200`);
  assert.deepEqual(json.results, []);
  assert.ok('last_seq' in json);
});

defineTest('changes: continuous sends heartbeats and then a later write', async ({ db, path }) => {
  const response = await openRequest('GET', `${path}/_changes?feed=continuous&heartbeat=100`);
  let receivedText = '';
  for await (const chunk of response.setEncoding('utf8')) {
    if (receivedText === '') {
      assert.match(chunk, /^\n+$/);
      await db.insert({ _id: 'a' });
    }
    receivedText += chunk;
    if (/\}\r?\n/.test(receivedText)) break;
  }
  assert.equal(JSON.parse(receivedText).id, 'a');
});

defineTest('changes: continuous ends with a last_seq line at timeout', async ({ db, path }) => {
  await insertDocuments(db, ['a', 'b']);
  const response = await openRequest('GET', `${path}/_changes?feed=continuous&timeout=300`);
  const text = Buffer.concat(await response.toArray()).toString('utf8');
  const rows = text.split('\n').filter((line) => line.trim()).map((line) => JSON.parse(line));
  assert.ok('last_seq' in rows.pop());
  assert.deepEqual(getIds(rows).sort(), ['a', 'b']);
});

defineTest('changes: the _doc_ids and _selector filters restrict rows', async ({ db, path }) => {
  await insertDocuments(db, ['a', 'b', 'c']);
  await waitUntil(async () => {
    const byIds = await sendRequest('POST', `${path}/_changes?filter=_doc_ids`, { json: { doc_ids: ['b'] } });
    assert.deepEqual(getIds(byIds.json.results), ['b']);
    const bySelector = await sendRequest('POST', `${path}/_changes?filter=_selector`, { json: { selector: { index: 2 } } });
    assert.deepEqual(getIds(bySelector.json.results), ['c']);
  });
});
