'use strict';

// Fixtures of the black-box tests of CouchDB's API. Every test name starts with "<area>: ",
// so --test-name-pattern selects areas. All requests go to COUCH_URL.

const assert = require('node:assert/strict');
const crypto = require('node:crypto');
const http = require('node:http');
const https = require('node:https');
const { test } = require('node:test');
const { setTimeout: sleep } = require('node:timers/promises');
const createNanoClient = require('nano');
const PouchDB = require('pouchdb').plugin(require('pouchdb-adapter-memory'));

if (!process.env.COUCH_URL) {
  throw new Error('COUCH_URL is not set; expected http://<admin>:<password>@<host>:<port>');
}
const serverUrl = new URL(process.env.COUCH_URL);
const baseUrl = serverUrl.origin + serverUrl.pathname.replace(/\/$/, '');
const adminName = decodeURIComponent(serverUrl.username);
const adminPassword = decodeURIComponent(serverUrl.password);
if (!adminName) {
  throw new Error('COUCH_URL has no credentials; expected a server admin name and password');
}
const adminAuthorization = encodeBasicAuthorization(adminName, adminPassword);
const transport = serverUrl.protocol === 'https:' ? https : http;
const nano = createNanoClient({ url: baseUrl, requestDefaults: { headers: { authorization: adminAuthorization } } });

const TEST_TIMEOUT_MS = 60000;
const CONVERGENCE_TIMEOUT_MS = Number(process.env.CONVERGENCE_TIMEOUT_MS ?? 5000);
const BACKGROUND_TASK_TIMEOUT_MS = 20000;
const POLL_INTERVAL_MS = 50;
const MISSING_ERROR = { error: 'not_found', reason: 'missing' };
const [HASH_A, HASH_B, HASH_C, HASH_D] = ['a', 'b', 'c', 'd'].map((digit) => digit.repeat(32));
const ROOT_REV = `1-${HASH_A}`;
const LOSING_REV = `2-${HASH_B}`;
const WINNING_REV = `2-${HASH_C}`;
const UNKNOWN_REV = `3-${HASH_D}`;

function encodeBasicAuthorization(name, password) {
  return `Basic ${Buffer.from(`${name}:${password}`).toString('base64')}`;
}

function generateName() {
  return `conformance_${crypto.randomBytes(8).toString('hex')}`;
}

/** Returns a query string in which each value of `parameters` is JSON-encoded. */
function encodeJsonQuery(parameters) {
  return Object.entries(parameters).map(([name, value]) => `${name}=${encodeURIComponent(JSON.stringify(value))}`).join('&');
}

/**
 * Sends a request and resolves with the response stream once its headers arrive.
 * `json` is serialized as the body; `body` is sent unchanged; `chunks` is sent with chunked
 * transfer encoding. `authorization: null` omits the Authorization header.
 */
function openRequest(method, path, { json, body, chunks, headers, authorization = adminAuthorization } = {}) {
  const payload = json === undefined ? body : JSON.stringify(json);
  const requestHeaders = { accept: 'application/json', 'content-type': 'application/json', ...headers };
  if (authorization) requestHeaders.authorization = authorization;
  if (chunks) requestHeaders['transfer-encoding'] = 'chunked';
  else if (payload !== undefined) requestHeaders['content-length'] = Buffer.byteLength(payload);
  return new Promise((resolve, reject) => {
    const options = { method, headers: requestHeaders, agent: false, signal: AbortSignal.timeout(TEST_TIMEOUT_MS) };
    const request = transport.request(baseUrl + path, options, resolve).on('error', reject);
    for (const chunk of chunks ?? []) request.write(chunk);
    request.end(payload);
  });
}

/** Sends a request (options as in openRequest) and buffers the response. */
async function sendRequest(method, path, options) {
  const response = await openRequest(method, path, options);
  const bytes = Buffer.concat(await response.toArray());
  const text = bytes.toString('utf8');
  const hasJsonBody = text !== '' && /^application\/json/.test(response.headers['content-type'] ?? '');
  return { status: response.statusCode, headers: response.headers, bytes, text, json: hasJsonBody ? JSON.parse(text) : undefined };
}

function assertError(response, expectedStatus, expectedError) {
  assert.deepEqual({ status: response.status, error: response.json?.error }, { status: expectedStatus, error: expectedError });
  assert.equal(typeof response.json.reason, 'string');
}

/**
 * Retries `runAssertions` until it passes or `timeoutMs` elapses. A CouchDB cluster
 * acknowledges a write after two replicas but can serve a query from the third.
 */
async function waitUntil(runAssertions, timeoutMs = CONVERGENCE_TIMEOUT_MS) {
  const deadline = Date.now() + timeoutMs;
  for (;;) {
    try {
      return await runAssertions();
    } catch (error) {
      if (Date.now() >= deadline) throw error;
      await sleep(POLL_INTERVAL_MS);
    }
  }
}

/**
 * Returns a nano database client whose inserts send w=<replica count> if the server reports
 * cluster.n. Otherwise a CouchDB replica can receive the next request before the insert.
 * Raw requests and PouchDB use the server's default write quorum.
 */
async function openDatabase(databaseName) {
  const db = nano.use(databaseName);
  const replicaCount = (await db.info()).cluster?.n;
  const quorum = replicaCount ? { w: replicaCount } : {};
  return {
    ...db,
    insert: (document, docName) => db.insert(document, docName ? { ...quorum, docName } : { ...quorum }),
    bulk: (body) => db.bulk(body, { ...quorum }),
    attachment: {
      ...db.attachment,
      insert: (id, name, data, contentType, parameters) => db.attachment.insert(id, name, data, contentType, { ...quorum, ...parameters }),
    },
  };
}

/** Registers a test that receives a new database; deferred cleanups run in reverse order. */
function defineTest(name, runTest) {
  test(name, { timeout: TEST_TIMEOUT_MS }, async (context) => {
    const cleanups = [];
    const deferCleanup = (cleanup) => cleanups.unshift(cleanup);
    context.after(async () => {
      for (const cleanup of cleanups) await cleanup();
    });
    const databaseName = generateName();
    const path = `/${databaseName}`;
    deferCleanup(() => sendRequest('DELETE', path));
    await nano.db.create(databaseName);
    await runTest({ db: await openDatabase(databaseName), databaseName, path, deferCleanup });
  });
}

/** Inserts one document per id, waits until all are listed, and returns a map of id to revision. */
async function insertDocuments(db, ids) {
  const results = await db.bulk({ docs: ids.map((id, index) => ({ _id: id, index })) });
  await waitUntil(async () => assert.equal((await db.list()).rows.length, ids.length));
  return Object.fromEntries(results.map((result) => [result.id, result.rev]));
}

/** Writes leaves LOSING_REV and WINNING_REV, both children of ROOT_REV, to document `id`. */
async function insertConflict(db, id) {
  const docs = [HASH_B, HASH_C].map((hash) => ({
    _id: id, _rev: `2-${hash}`, _revisions: { start: 2, ids: [hash, HASH_A] }, branch: hash[0],
  }));
  await db.bulk({ docs, new_edits: false });
  await waitUntil(async () => assert.deepEqual((await db.get(id, { conflicts: true }))._conflicts, [LOSING_REV]));
}

function getIds(rows) {
  return rows.map((row) => row.id ?? row._id);
}

async function assertAllDocsIds(path, parameters, expectedIds) {
  await waitUntil(async () => {
    const response = await sendRequest('GET', `${path}/_all_docs?${encodeJsonQuery(parameters)}`);
    assert.deepEqual(getIds(response.json.rows), expectedIds);
  });
}

/** Returns the normal changes feed for `query` once its sorted ids equal `expectedIds`. */
function waitForChanges(path, query, expectedIds) {
  return waitUntil(async () => {
    const { json } = await sendRequest('GET', `${path}/_changes?${query}`);
    assert.deepEqual(getIds(json.results).sort(), expectedIds);
    return json;
  });
}

function waitForMissingDocument(documentPath) {
  return waitUntil(async () => {
    const response = await sendRequest('GET', documentPath);
    assert.deepEqual([response.status, response.json], [404, MISSING_ERROR]);
  });
}

function purgeRevisions(path, revisionsById) {
  return sendRequest('POST', `${path}/_purge`, { json: revisionsById });
}

/** Creates a user in _users, creating that database if absent, and returns its credentials. */
async function createUser(deferCleanup) {
  await sendRequest('PUT', '/_users');
  const name = generateName();
  const password = generateName();
  const userPath = `/_users/${encodeURIComponent(`org.couchdb.user:${name}`)}`;
  const response = await sendRequest('PUT', userPath, { json: { type: 'user', name, password, roles: [] } });
  assert.equal(response.status, 201);
  deferCleanup(() => sendRequest('DELETE', `${userPath}?rev=${response.json.rev}`));
  return { name, authorization: encodeBasicAuthorization(name, password) };
}

function openPouchDatabases({ path, deferCleanup }) {
  const local = new PouchDB(generateName(), { adapter: 'memory' });
  const remote = new PouchDB(baseUrl + path, { auth: { username: adminName, password: adminPassword } });
  deferCleanup(() => local.destroy());
  return { local, remote };
}

module.exports = {
  BACKGROUND_TASK_TIMEOUT_MS, HASH_A, HASH_B, HASH_D, LOSING_REV, MISSING_ERROR, ROOT_REV, UNKNOWN_REV, WINNING_REV,
  adminName, adminPassword, assertAllDocsIds, assertError, createUser, defineTest, encodeJsonQuery, generateName,
  getIds, insertConflict, insertDocuments, nano, openPouchDatabases, openRequest, purgeRevisions, sendRequest,
  waitForChanges, waitForMissingDocument, waitUntil,
};
