'use strict';

// Compares PurgeDB with the real CouchDB at REFERENCE_COUCHDB_URL, and runs CouchDB's replicator.

const assert = require('node:assert/strict');
const crypto = require('node:crypto');
const { once } = require('node:events');
const fs = require('node:fs/promises');
const http = require('node:http');
const os = require('node:os');
const { test } = require('node:test');
const { setTimeout: sleep } = require('node:timers/promises');
const { Database, createDatabase, createLeaf, createRevision, getSortedIds, runCommand } = require('./client');

const couchUrl = process.env.REFERENCE_COUCHDB_URL;

function defineTest(name, runTest) {
  test(`couchdb: ${name}`, { timeout: 120000, skip: !couchUrl && 'COUCHDB_COMMAND is not set' }, async (context) => {
    await runTest({ context, couch: await createDatabase(context, couchUrl), purge: await createDatabase(context, process.env.COUCH_URL) });
  });
}

function describeJob(source, target, options) {
  const describeEndpoint = ({ url, authorization }) => ({ url, headers: { Authorization: authorization } });
  return { source: describeEndpoint(source), target: describeEndpoint(target), ...options };
}

function runReplicator(source, target, options) {
  return new Database(couchUrl, '_replicate').fetchJson('POST', '', describeJob(source, target, options));
}

async function waitForDocument(database, id) {
  const deadline = Date.now() + 100000;
  while ((await database.sendRequest('GET', `/${id}`)).status !== 200) {
    assert.ok(Date.now() < deadline, `timeout while waiting for document ${id} in ${database.url}`);
    await sleep(50);
  }
}

/** Returns every leaf with its history and attachments, and the winner of each document. */
async function readContents(database) {
  const { results } = await database.fetchJson('GET', '/_changes?include_docs=true');
  const contents = {};
  for (const { id, doc } of results) {
    const path = id.startsWith('_design/') ? id : encodeURIComponent(id);
    const leaves = await database.fetchJson('GET', `/${path}?open_revs=all&revs=true&attachments=true`);
    contents[id] = { winner: doc._rev, leaves: Object.fromEntries(leaves.map(({ ok }) => [ok._rev, ok])) };
  }
  return contents;
}

async function writeMigrationSource(database) {
  const docs = Array.from({ length: 700 }, (_, index) => ({ _id: `patient/${index} é+`, index, name: 'Zoë 山田' }));
  const rows = await database.fetchJson('POST', '/_bulk_docs', { docs });
  await database.fetchJson('POST', '/_bulk_docs', {
    docs: rows.slice(0, 200).map(({ id, rev }, index) => ({ _id: id, _rev: rev, _deleted: index % 2 === 0, index })),
  });
  await database.fetchJson('POST', '/_bulk_docs', {
    new_edits: false,
    docs: [
      createLeaf('conflict', 'ba', { branch: 1 }), createLeaf('conflict', 'ca', { branch: 2 }),
      createLeaf('conflict', 'eda', { _deleted: true }), createLeaf('roots', 'a'), createLeaf('roots', 'b'),
      createLeaf('history', '0123456789abcdef'.repeat(20)), createLeaf('_design/app', 'a', { language: 'javascript' }),
      createLeaf('large', 'a', { text: 'x'.repeat(2e6) }),
      createLeaf('scans', 'a', { _attachments: createAttachments() }),
      createLeaf('branches', 'ba', { _attachments: createAttachments() }), createLeaf('branches', 'ca', { _attachments: createAttachments() }),
      createLeaf('thumbnail', 'a', { _attachments: { small: createAttachment('image/png', crypto.randomBytes(10)) } }),
    ],
  });
}

function createAttachment(contentType, bytes) {
  return { content_type: contentType, revpos: 1, data: bytes.toString('base64') };
}

/** CouchDB stores text compressed, and its replicator sends it in that form. */
function createAttachments() {
  return {
    'pages/1 é.png': createAttachment('image/png', crypto.randomBytes(1500000)),
    'notes.txt': createAttachment('text/plain', Buffer.from(crypto.randomBytes(400000).toString('hex'))),
    'empty': createAttachment('image/png', Buffer.alloc(0)),
    'line end': createAttachment('image/png', Buffer.from('\r\n--\r\n')),
  };
}

for (const usesBulkGet of [true, false]) {
  defineTest(`a database replicates to PurgeDB and back identically (use_bulk_get=${usesBulkGet})`, async ({ context, couch, purge }) => {
    const options = { use_bulk_get: usesBulkGet };
    const returned = await createDatabase(context, couchUrl);
    await writeMigrationSource(couch);
    await runReplicator(couch, purge, options);
    await runReplicator(purge, returned, options);
    const expected = await readContents(couch);
    assert.equal(Object.keys(expected).length, 708);
    assert.deepEqual(await readContents(purge), expected);
    assert.deepEqual(await readContents(returned), expected);

    await purge.fetchJson('PUT', '/later', {});
    // The counts of a session include those of the session that it resumes.
    const [resumed, first] = (await runReplicator(purge, returned, options)).history;
    assert.equal(resumed.start_last_seq, first.recorded_seq);
    assert.deepEqual([resumed.missing_checked, resumed.docs_written], [first.missing_checked + 1, first.docs_written + 1]);

    // The replicator sends the attachments that the target has as stubs.
    const scans = await couch.fetchJson('GET', '/scans');
    scans._attachments.added = createAttachment('image/png', crypto.randomBytes(100000));
    await couch.fetchJson('PUT', '/scans', scans);
    await runReplicator(couch, purge, options);
    await runReplicator(purge, returned, options);
    const updated = (await readContents(couch)).scans;
    assert.deepEqual((await readContents(purge)).scans, updated);
    assert.deepEqual((await readContents(returned)).scans, updated);
  });
}

defineTest('the replicator counts a write failure for each purged document', async ({ couch, purge }) => {
  await couch.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: ['same', 'edit', 'other'].map((id) => createLeaf(id, 'a')) });
  await runReplicator(couch, purge, { use_checkpoints: false });
  await purge.fetchJson('POST', '/_purge', { same: [createRevision(1, 'a')], edit: [createRevision(1, 'a')] });
  await couch.fetchJson('PUT', '/edit', { _rev: createRevision(1, 'a') });
  await couch.fetchJson('PUT', '/new', {});
  // The replicator sends a large attachment in a multipart request of its own.
  await purge.fetchJson('POST', '/_purge', { scan: '*' });
  await couch.fetchJson('PUT', '/scan', { _attachments: { image: createAttachment('image/png', crypto.randomBytes(2000000)) } });
  const [result] = (await runReplicator(couch, purge)).history;
  assert.deepEqual([result.docs_read, result.docs_written, result.doc_write_failures], [4, 1, 3]);
  assert.deepEqual(getSortedIds((await purge.fetchJson('GET', '/_changes')).results), ['new', 'other']);
});

defineTest('a migration counts each unsupported document as a write failure, and stores the others', async ({ couch, purge }) => {
  // The replicator sends a large attachment in a multipart request of its own.
  const _attachments = { image: createAttachment('image/png', crypto.randomBytes(2000000)) };
  const unsupported = [
    { _id: 'short-hash', _rev: '1-abc' },
    { _id: 'short-hash-multipart', _rev: '1-abc', _attachments },
    { _id: 'short-ancestor', _revisions: { start: 2, ids: ['b'.repeat(32), 'abc'] } },
    createLeaf('oversized', 'a', { text: 'x'.repeat(9 << 20) }),
    createLeaf('oversized-multipart', 'a', { text: 'x'.repeat(9 << 20), _attachments }),
    createLeaf('_design/validation', 'a', { validate_doc_update: 'function () {', _attachments }),
  ];
  const supported = [createLeaf('repeated-hash', 'aba'), createLeaf('valid', 'a'), createLeaf('valid-multipart', 'a', { _attachments })];
  assert.deepEqual(await couch.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: [...unsupported, ...supported] }), []);

  const [result] = (await runReplicator(couch, purge)).history;

  assert.deepEqual(getSortedIds((await purge.fetchJson('GET', '/_changes')).results), supported.map(({ _id }) => _id));
  assert.deepEqual([result.docs_written, result.doc_write_failures], [supported.length, unsupported.length]);
});

/** Each function receives an empty database, and returns a function that makes it empty again. */
const rollbackFactories = {
  're-creation': async (database) => async () => {
    await database.fetchJson('DELETE', '');
    await database.fetchJson('PUT', '');
  },
  restore: async (database, context) => {
    const backupFile = `${os.tmpdir()}/${database.name}.backup`;
    await runCommand('backup', database.name, backupFile);
    context.after(() => fs.rm(backupFile));
    return () => runCommand('restore', backupFile, '--replace');
  },
};

for (const [operation, prepareRollback] of Object.entries(rollbackFactories)) {
  defineTest(`a running replicator resends its documents after a ${operation} of the target`, async ({ context, couch, purge }) => {
    const rollBackTarget = await prepareRollback(purge, context);
    // CouchDB restarts a failed job only if it is a document of _replicator.
    const jobs = new Database(couchUrl, '_replicator');
    await couch.fetchJson('PUT', '/before', {});
    const { rev } = await jobs.fetchJson('PUT', `/${purge.name}`, describeJob(couch, purge, { continuous: true, checkpoint_interval: 200 }));
    while ((await purge.fetchJson('GET', '/_local_docs')).rows.length === 0) await sleep(50);
    await waitForDocument(purge, 'before');

    await rollBackTarget();
    assert.equal((await purge.sendRequest('GET', '/before')).status, 404);
    // The replicator compares instance_start_time at its next checkpoint.
    await couch.fetchJson('PUT', '/after', {});

    for (const id of ['before', 'after']) await waitForDocument(purge, id);
    await jobs.fetchJson('DELETE', `/${purge.name}?rev=${rev}`);
    // A job that outlives its databases leaves a closed connection in CouchDB's pool, which fails the next job.
    const scheduler = new Database(couchUrl, '_scheduler');
    while ((await scheduler.fetchJson('GET', '/jobs')).jobs.some((job) => job.doc_id === purge.name)) await sleep(50);
  });
}

defineTest('a continuous replication with a selector follows PurgeDB', async ({ couch, purge }) => {
  const options = { continuous: true, selector: { clinic: 'north' } };
  await runReplicator(purge, couch, options);
  for (const id of ['a', 'b']) {
    await purge.fetchJson('PUT', `/other-${id}`, { clinic: 'south' });
    await purge.fetchJson('PUT', `/${id}`, { clinic: 'north' });
    await waitForDocument(couch, id);
  }
  await runReplicator(purge, couch, { ...options, cancel: true });
  assert.deepEqual(getSortedIds((await couch.fetchJson('GET', '/_all_docs')).rows), ['a', 'b']);
});

defineTest('selectors and revision reads give the same results', async ({ couch, purge }) => {
  const values = [null, false, true, -1, 2, 2.5, 9, '', 'a', 'A', 'ä', 'b', 'B1', [], [2], ['a', 2], [[2]], [{ k: 1 }, { k: 5 }], {}, { k: 1 }, { k: 'a' }];
  const docs = [
    ...values.map((v, index) => createLeaf(`id${index}`, 'a', { v })), createLeaf('None', 'a'),
    createLeaf('tree', 'ba', { v: 2 }), createLeaf('tree', 'ca', { v: 9 }), createLeaf('tree', 'eda', { _deleted: true }),
  ];
  for (const database of [couch, purge]) await database.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs });
  const compareResults = async (method, path, body, getItems) => {
    const [expected, actual] = await Promise.all([couch, purge].map(async (database) =>
      getItems(await database.fetchJson(method, path, body)).map((item) => JSON.stringify(item)).sort()));
    assert.deepEqual(actual, expected, `${path} ${JSON.stringify(body)}`);
  };

  const conditions = [
    ...['$eq', '$ne', '$lt', '$gte'].flatMap((operator) => values.map((value) => ({ [operator]: value }))),
    { $in: [2, 'a'] }, { $nin: [2, 'a'] }, { $in: [] }, { $all: [2] }, { $all: [[2]] }, { $all: [] }, { $size: 1 }, { $exists: false },
    { $type: 'array' }, { $mod: [2, -1] }, { $regex: '^[aB]' }, { $elemMatch: { k: { $gt: 2 } } }, { $allMatch: { $eq: 2 } },
    { $keyMapMatch: { $eq: 'k' } }, { k: 1 }, { k: { $exists: false } }, { 0: 2 }, { 5: { $exists: false } }, { $gt: 0, $lt: 9 },
  ];
  const selectors = [
    ...conditions.flatMap((v) => [{ v }, { $not: { v } }]), {}, { v: {} }, { $and: [] }, { $nor: [] },
    { $nor: [{ v: 2 }, { v: 9 }] }, { _id: { $lt: 'id2' } }, { _deleted: true },
  ];
  for (const selector of selectors) {
    await compareResults('POST', '/_changes?filter=_selector&style=all_docs', { selector },
      ({ results }) => results.flatMap(({ id, changes }) => changes.map(({ rev }) => `${id} ${rev}`)));
  }

  const [root, unknown] = [createRevision(1, 'a'), createRevision(3, 'f')];
  await compareResults('GET', `/tree?revs=true&latest=true&open_revs=["${root}","${unknown}"]`, undefined, (rows) => rows);
  await compareResults('POST', '/_revs_diff', { tree: [root, unknown], absent: [root] }, Object.entries);
  await compareResults('POST', '/_bulk_get?latest=true', { docs: [{ id: 'tree', rev: root }, { id: 'tree' }, { id: 'absent' }, { id: 'tree', rev: unknown }] },
    ({ results }) => results.flatMap((result) => result.docs).map(({ ok, error }) => ok ?? Object.entries(error).sort()));
});

defineTest('replicated JSON indexes give the same _find results in both directions', async ({ couch, purge }) => {
  const values = [null, false, -1, 2, 2.5, 10, '', 'a', 'A', 'ä', 'b', [], [2], ['a', 2], { k: 1 }];
  const docs = values.flatMap((a, row) => values.map((b, column) => ({ _id: `id${row}-${column}`, a, b, c: { d: row } })));
  await couch.fetchJson('POST', '/_bulk_docs', { docs: [...docs, { _id: 'none' }, { _id: 'only-a', a: 2 }] });
  await couch.fetchJson('POST', '/_index', { index: { fields: ['a', 'b'] }, ddoc: 'first', name: 'ab' });
  await purge.fetchJson('POST', '/_index', { index: { fields: ['c.d'] }, ddoc: 'second', name: 'd' });
  await runReplicator(couch, purge);
  await runReplicator(purge, couch);
  const compareResults = async (method, path, body, getResult) => {
    const [expected, actual] = await Promise.all([couch, purge].map(async (database) => {
      const response = await database.sendRequest(method, path, body);
      return [response.status, getResult(response.json)];
    }));
    assert.deepEqual(actual, expected, `${path} ${JSON.stringify(body)}`);
  };

  await compareResults('GET', '/_index', undefined, ({ indexes }) => indexes.map(({ ddoc, name, type, def }) => [ddoc, name, type, def.fields]));
  const queries = [
    ...values.flatMap((value) => [
      { selector: { a: { $eq: value } }, sort: ['b'] },
      { selector: { a: { $lte: value } }, sort: [{ a: 'desc' }, { b: 'desc' }], skip: 3, limit: 40 },
      { selector: { a: 2, b: { $gt: value } }, fields: ['_id', 'c.d', 'absent'] },
    ]),
    { selector: { 'c.d': { $gt: 11 } }, sort: ['c.d'], use_index: 'second', limit: 100 },
    { selector: { _id: { $gte: 'id7' } }, sort: [{ _id: 'desc' }] },
    { selector: { b: 2 } },
    {}, { selector: {}, unknown: 1 }, { selector: {}, limit: -1 }, { selector: {}, sort: ['b'] }, { selector: {}, sort: 'a' },
    { selector: {}, sort: ['a', { b: 'desc' }] }, { selector: {}, bookmark: 'x' }, { selector: {}, conflicts: 1 },
    { selector: {}, fields: 'a' },
  ];
  for (const query of queries) await compareResults('POST', '/_find', query, (result) => result.docs ?? result.error);
});

defineTest('a pull completes with an empty attachment', async ({ couch, purge }) => {
  await purge.fetchJson('PUT', '/visit', { _attachments: { notes: { content_type: 'text/plain', data: '' } } });

  await runReplicator(purge, couch);

  assert.equal((await couch.fetchJson('GET', '/visit'))._attachments.notes.length, 0);
});

defineTest('expected failure: a pull skips a document that is purged after its change was listed', async ({ context, couch, purge }) => {
  await purge.fetchJson('PUT', '/purged', {});
  const { origin, pathname } = new URL(purge.url);
  const proxy = http.createServer(async (request, response) => {
    if (request.url.includes('/_bulk_get')) await purge.fetchJson('POST', '/_purge', { purged: '*' });
    const forwardResponse = (upstream) => upstream.pipe(response.writeHead(upstream.statusCode, upstream.headers));
    const options = { method: request.method, headers: request.headers };
    request.pipe(http.request(origin + request.url, options, forwardResponse).on('error', () => response.destroy()));
  });
  await once(proxy.listen(0, '127.0.0.1'), 'listening');
  context.after(() => proxy.close().closeAllConnections());
  const source = { url: `http://127.0.0.1:${proxy.address().port}${pathname}`, authorization: purge.authorization };

  await assert.rejects(runReplicator(source, couch), /missing_doc/);
});

defineTest('a partition is a source and a target', async ({ context, couch }) => {
  const clinics = await createDatabase(context, process.env.COUCH_URL, '?partitioned=true&q=1');
  const returned = await createDatabase(context, couchUrl);
  await clinics.fetchJson('PUT', '/c2:other', {});
  const docs = [createLeaf('c1:conflict', 'ba'), createLeaf('c1:conflict', 'ca'), createLeaf('c1:deleted', 'ba', { _deleted: true }), createLeaf('c1:scans', 'a', { _attachments: createAttachments() })];
  await couch.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs });
  const expectedContents = await readContents(couch);
  await couch.fetchJson('POST', '/_bulk_docs', { docs: [{ _id: '_design/app' }, { _id: 'c2:foreign' }, { _id: 'c2:scans', _attachments: createAttachments() }] });

  const push = await runReplicator(couch, clinics.getPartition('c1'));
  await runReplicator(clinics.getPartition('c1'), returned);

  assert.equal(push.history[0].doc_write_failures, 3);
  assert.deepEqual(await readContents(returned), expectedContents);
  assert.equal((await runReplicator(clinics.getPartition('c1'), returned)).no_changes, true);
});
