'use strict';

// Prints the latency of single requests. Run it with `bin/conformance benchmark`.

const assert = require('node:assert/strict');
const { test } = require('node:test');
const { createDatabase, createLeaf, createRevision } = require('./client');

const DOCUMENT_COUNT = 50000;
const FEED_COUNT = 5000;
const rev = createRevision(2, 'b');

function createIds(count) {
  return Array.from({ length: count }, (_, index) => `patient${index}`);
}

/** Prints the median duration of `runOperation`, after as many runs for warm-up. */
async function printMedian(name, runCount, runOperation) {
  const durations = [];
  for (let index = 0; index < 2 * runCount; index++) {
    const start = performance.now();
    await runOperation();
    durations.push(performance.now() - start);
  }
  const median = durations.slice(runCount).sort((left, right) => left - right)[runCount >> 1];
  console.log(`${name}: ${median.toFixed(1)} ms`);
}

async function measureRequests(database) {
  const ids = createIds(DOCUMENT_COUNT);
  for (let start = 0; start < ids.length; start += 1000) {
    const docs = ids.slice(start, start + 1000).map((id, index) => createLeaf(id, 'ba', { notes: 'x '.repeat(750), group: index }));
    await database.fetchJson('POST', '/_bulk_docs', { docs, new_edits: false });
  }
  const docs = [...createIds(1000).map((id) => ({ _id: `_local/${id}` })), ...createIds(10).map((id) => ({ _id: `_design/${id}` }))];
  await database.fetchJson('POST', '/_bulk_docs', { docs });
  const requests = [
    ['GET', 50, 'GET', '/patient1'],
    ['open_revs', 50, 'GET', '/patient1?open_revs=all&revs=true'],
    ['_local GET', 50, 'GET', '/_local/patient1'],
    ['_local PUT', 50, 'PUT', '/_local/patient1', {}],
    ['_local_docs, 1000 rows', 5, 'GET', '/_local_docs'],
    ['_design_docs, 10 rows', 15, 'GET', '/_design_docs'],
    ...[[100, 15], [10000, 3]].flatMap(([idCount, runCount]) => [
      [`_revs_diff, ${idCount} ids`, runCount, 'POST', '/_revs_diff', Object.fromEntries(createIds(idCount).map((id) => [id, [rev]]))],
      [`_bulk_get, ${idCount} ids`, runCount, 'POST', '/_bulk_get?revs=true&latest=true', { docs: createIds(idCount).map((id) => ({ id, rev })) }],
      [`_changes, ${idCount} doc_ids`, runCount, 'POST', '/_changes?filter=_doc_ids&seq_interval=1000', { doc_ids: createIds(idCount) }],
    ]),
    ['_changes, all rows', 1, 'GET', '/_changes?seq_interval=1000'],
    ['_changes, selector, 10 rows', 3, 'POST', '/_changes?filter=_selector&limit=10', { selector: { group: 7 } }],
    ['_changes, selector, all documents', 1, 'POST', '/_changes?filter=_selector', { selector: { group: 7 } }],
  ];
  await printMedians(database, requests);
}

async function printMedians(database, requests) {
  for (const [name, runCount, ...request] of requests) {
    await printMedian(name, runCount, async () => {
      const response = await database.openRequest(...request);
      assert.ok(response.ok, `${name} returned ${response.status}`);
      await response.arrayBuffer();
    });
  }
}

async function measureWakeup(database, feedCount) {
  const responses = [];
  while (responses.length < feedCount) {
    responses.push(...await Promise.all(Array.from({ length: Math.min(feedCount, 100) }, () =>
      database.openRequest('GET', '/_changes?feed=longpoll&since=now&heartbeat=10000'))));
  }
  await printMedian(`GET beside ${feedCount} idle feeds`, 500, () => database.fetchJson('GET', '/patient1'));
  const start = performance.now();
  const { id } = await database.fetchJson('POST', '', {});
  for (const { results } of await Promise.all(responses.map((response) => response.json()))) assert.equal(results[0].id, id);
  console.log(`a write reaches ${feedCount} idle feeds: ${(performance.now() - start).toFixed(0)} ms`);
}

/** Returns about `sizeBytes` of words with Zipfian frequencies. */
function createText(sizeBytes) {
  return Array.from({ length: sizeBytes / 8 }, () => `word${Math.floor(100000 ** Math.random())}`).join(' ');
}

async function measureIndexedDatabase(database, documentCount) {
  const texts = Array.from({ length: 10007 }, () => createText(1500));
  let nextIndex = 0;
  const createDocument = () => ({ _id: `patient${++nextIndex}`, code: `code${nextIndex}`, type: 'patient', notes: texts[nextIndex % texts.length] });
  const saveBatch = (length) => database.fetchJson('POST', '/_bulk_docs', { docs: Array.from({ length }, createDocument) });
  await printMedian('_bulk_docs of 1000, before the index', documentCount / 2000, () => saveBatch(1000));
  const searchPath = '/_design/search/_nouveau/text?limit=10&q=';
  const start = performance.now();
  await database.fetchJson('PUT', '/_design/search', { nouveau: { text: { fields: ['*'] } } });
  let response;
  do {
    response = await database.sendRequest('GET', `${searchPath}code7`);
  } while (response.status === 503);
  assert.equal(response.json.hits.length, 1);
  console.log(`index build: ${(performance.now() - start).toFixed(0)} ms`);
  await printMedian('_bulk_docs of 100, indexed', 30, () => saveBatch(100));
  await printMedians(database, [
    ['search, one match', 300, 'GET', `${searchPath}code7`],
    ['search, all match', 300, 'GET', `${searchPath}patient`],
    ['_all_docs, 100 rows', 100, 'GET', '/_all_docs?limit=100'],
    ['_all_docs, all rows', 1, 'GET', '/_all_docs'],
    ['_changes, 100 rows', 100, 'GET', '/_changes?limit=100'],
    ['_changes, all rows', 1, 'GET', '/_changes'],
  ]);
  for (const sizeBytes of [1500, 100000, 1000000]) {
    const body = { notes: createText(sizeBytes) };
    await printMedian(`PUT of ${sizeBytes} B`, 30, () => database.fetchJson('PUT', `/sized${++nextIndex}`, body));
    await printMedians(database, [[`GET of ${sizeBytes} B`, 100, 'GET', `/sized${nextIndex}`]]);
  }
}

test('benchmark: PurgeDB', async (context) => {
  const database = await createDatabase(context, process.env.COUCH_URL);
  await measureRequests(database);
  await measureWakeup(database, 1);
  await measureWakeup(database, FEED_COUNT);
});

test('benchmark: CouchDB, one copy', { skip: !process.env.REFERENCE_COUCHDB_URL }, async (context) => {
  await measureRequests(await createDatabase(context, process.env.REFERENCE_COUCHDB_URL));
});

for (const documentCount of [50000, 500000]) {
  test(`benchmark: ${documentCount} indexed documents`, async (context) => {
    await measureIndexedDatabase(await createDatabase(context, process.env.COUCH_URL), documentCount);
  });
}
