// @ts-check
// Mirrors a database into one JSON file, and removes purged documents from it. Each run catches up
// and exits; run it every few seconds. See docs/reference/erasure.md. Needs Node.js 20.
//
//   PURGEDB_ADMIN_PASSWORD=... node purge-consumer.mjs DATABASE_URL CONSUMER_NAME MIRROR_FILE

import {existsSync, readFileSync, renameSync, writeFileSync} from 'node:fs';

/**
 * The documents and both positions are saved together, so a crash can only repeat work.
 *
 * @typedef {{cursor: string, since: string, documents: Map<string, object>}} Mirror
 */

const CHANGES_LIMIT = 1000;
// So many ids of the greatest length, with every byte escaped, still fit one request body.
const MAX_KEY_COUNT = 500;
const [databaseUrl, consumerName, mirrorFile] = process.argv.slice(2);
const {PURGEDB_ADMIN_USER: user = 'admin', PURGEDB_ADMIN_PASSWORD: password} = process.env;
const consumerPath = `_purge_consumers/${consumerName}`;

class HttpError extends Error {
  /** @param {number} status @param {string} body */
  constructor(status, body) {
    super(`status ${status}: ${body}`);
    this.status = status;
  }
}

/** @type {(method: string, path: string, body?: object) => Promise<any>} */
async function sendRequest(method, path, body) {
  const response = await fetch(`${databaseUrl}/${path}`, {
    method,
    headers: {
      'Authorization': `Basic ${Buffer.from(`${user}:${password}`).toString('base64')}`,
      'Content-Type': 'application/json',
    },
    body: body && JSON.stringify(body),
  });
  if (!response.ok) {
    throw new HttpError(response.status, await response.text());
  }
  return response.json();
}

/** @type {(error: unknown, statuses: number[]) => void} */
function rethrowUnlessStatus(error, statuses) {
  if (!(error instanceof HttpError && statuses.includes(error.status))) {
    throw error;
  }
}

/** @type {() => Mirror} */
function loadMirror() {
  const saved = JSON.parse(readFileSync(mirrorFile, 'utf8'));
  return {...saved, documents: new Map(Object.entries(saved.documents))};
}

/** @type {(mirror: Mirror) => void} */
function saveMirror(mirror) {
  const text = JSON.stringify({...mirror, documents: Object.fromEntries(mirror.documents)});
  writeFileSync(`${mirrorFile}.new`, text, {flush: true, mode: 0o600});
  renameSync(`${mirrorFile}.new`, mirrorFile);
}

/**
 * Registers before anything is read, so that every purge of a mirrored document is delivered.
 *
 * @type {() => Promise<Mirror>}
 */
async function reseedMirror() {
  await sendRequest('DELETE', consumerPath).catch((error) => rethrowUnlessStatus(error, [404]));
  const {cursor} = await sendRequest('PUT', consumerPath);
  console.log('Registered; building the mirror from the start');
  return {cursor, since: '0', documents: new Map()};
}

/** @type {(mirror: Mirror, id: string, document?: {_deleted?: boolean}) => void} */
function replaceDocument(mirror, id, document) {
  if (document && !document._deleted) {
    mirror.documents.set(id, document);
  } else {
    mirror.documents.delete(id);
  }
}

/** @type {(mirror: Mirror) => Promise<void>} */
async function applyChanges(mirror) {
  let page;
  do {
    page = await sendRequest('GET',
      `_changes?include_docs=true&limit=${CHANGES_LIMIT}&since=${mirror.since}`);
    for (const row of page.results) {
      replaceDocument(mirror, row.id, row.doc);
    }
    mirror.since = page.last_seq;
  } while (page.results.length === CHANGES_LIMIT);
}

/** @type {(mirror: Mirror) => Promise<void>} */
async function applyPurges(mirror) {
  let batch;
  do {
    batch = await sendRequest('POST', `${consumerPath}/purges`, {cursor: mirror.cursor});
    // An id may repeat, keep other leaves, or have been created anew, so its current state decides.
    while (batch.ids.length > 0) {
      const keys = batch.ids.splice(0, MAX_KEY_COUNT);
      const {rows} = await sendRequest('POST', '_all_docs?include_docs=true', {keys});
      for (const row of rows) {
        replaceDocument(mirror, row.key, row.doc);
      }
    }
    mirror.cursor = batch.cursor;
    saveMirror(mirror);
    // Also without ids: the commit releases the records of the copies that were not read.
    await sendRequest('PUT', `${consumerPath}/checkpoint`, {cursor: mirror.cursor});
  } while (batch.has_more);
}

/** @type {(mirror: Mirror) => Promise<void>} */
async function updateMirror(mirror) {
  await applyChanges(mirror);
  await applyPurges(mirror);
  console.log(`${mirror.documents.size} documents`);
}

if (!mirrorFile || !password) {
  console.error('Set PURGEDB_ADMIN_PASSWORD, and pass DATABASE_URL CONSUMER_NAME MIRROR_FILE.');
  process.exit(2);
}
try {
  await updateMirror(existsSync(mirrorFile) ? loadMirror() : await reseedMirror());
} catch (error) {
  rethrowUnlessStatus(error, [404, 410]);
  await updateMirror(await reseedMirror());
}
