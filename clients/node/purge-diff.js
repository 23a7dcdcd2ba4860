'use strict';

// The client of `_purge_diff`; see docs/reference/devices.md.

/**
 * @typedef {{url: string, fetch?: typeof fetch}} Endpoint
 * @typedef {{start: number, ids: string[], doc?: object | null, creation_token?: string}} History
 *
 * @typedef {object} DiffRow
 * @property {string[]} purged
 * @property {string[]} refused
 * @property {string[]} leaves
 * @property {boolean} [lost]
 * @property {boolean} [purged_creation]
 * @property {boolean} [standing]
 * @property {string} [purge_state]
 */

const MAX_BATCH_SIZE = 1000;
const MAX_BATCH_LENGTH = 2 << 20;
const MAX_ID_LENGTH = 2048;
const MAX_GENERATION = 999999999;
const REQUEST_TIMEOUT_MS = 120000;

/**
 * Returns the rows of the ids that a purge or an order may affect. It uploads the histories and bodies of only those.
 *
 * @param {Endpoint} endpoint @param {Map<string, History[]>} historiesById @returns {Promise<Map<string, DiffRow>>}
 */
async function fetchDiff(endpoint, historiesById) {
  const members = [...historiesById].filter(([id]) => isStorableId(id))
    .map(([id, histories]) => [id, histories.filter(({ start, ids }) => start <= MAX_GENERATION && ids.every((hash) => /^[0-9a-f]{32}$/i.test(hash)))]);
  const candidates = await postMembers(endpoint, mapHistories(members, ({ start, ids }) => ({ start, ids: ids.slice(0, 1), doc: null })));
  const candidateMembers = members.filter(([id]) => candidates.has(id));
  return postMembers(endpoint, mapHistories(candidateMembers, (history, id) => (
    { ...history, doc: candidates.get(id).leaves.includes(formatRevision(history)) ? null : history.doc ?? null })));
}

/** @param {[string, History[]][]} members @param {(history: History, id: string) => History} mapHistory */
function mapHistories(members, mapHistory) {
  return members.map(([id, histories]) => [id, histories.map((history) => mapHistory(history, id))]);
}

/** @param {Endpoint} endpoint @param {[string, History[]][]} members @returns {Promise<Map<string, DiffRow>>} */
async function postMembers(endpoint, members) {
  const postBatch = async (batch) => Object.entries(await postJson(endpoint, '_purge_diff', Object.fromEntries(batch)));
  // The server has never stored a body that it cannot parse, so the history decides alone.
  const postWithoutBody = (member) => postBatch(mapHistories([member], (history) => ({ ...history, doc: null })));
  const rows = [];
  for (const batch of splitMembers(members)) rows.push(...await isolateInvalidItems(batch, postBatch, postWithoutBody));
  return new Map(rows);
}

/** @param {[string, History[]][]} members */
function* splitMembers(members) {
  let [batch, length] = [[], 0];
  for (const member of members) {
    batch.push(member);
    length += JSON.stringify(member).length;
    if (batch.length === MAX_BATCH_SIZE || length >= MAX_BATCH_LENGTH) {
      yield batch;
      [batch, length] = [[], 0];
    }
  }
  if (batch.length > 0) yield batch;
}

/**
 * Returns the results of `sendItems`. After status 400 or 413 it halves `items`, until `handleInvalidItem` gets the cause.
 *
 * @template T, R
 * @param {T[]} items @param {(items: T[]) => Promise<R[]>} sendItems @param {(item: T, error: Error) => Promise<R[]>} handleInvalidItem
 * @returns {Promise<R[]>}
 */
async function isolateInvalidItems(items, sendItems, handleInvalidItem) {
  try {
    return await sendItems(items);
  } catch (error) {
    if (![400, 413].includes(error.status)) throw error;
    if (items.length === 1) return handleInvalidItem(items[0], error);
    const middleIndex = items.length >> 1;
    const firstResults = await isolateInvalidItems(items.slice(0, middleIndex), sendItems, handleInvalidItem);
    return firstResults.concat(await isolateInvalidItems(items.slice(middleIndex), sendItems, handleInvalidItem));
  }
}

/** The server refuses any request with an unpaired surrogate or a very long name. @param {string} id */
function isStorableId(id) {
  return id.length <= MAX_ID_LENGTH && !/\p{Surrogate}/u.test(id);
}

/** @param {History} history */
function formatRevision({ start, ids }) {
  return `${start}-${ids[0]}`;
}

/** Returns the history that has only `rev`. @param {string} rev @returns {History} */
function parseRevision(rev) {
  return { start: parseInt(rev, 10), ids: [rev.slice(rev.indexOf('-') + 1)] };
}

/**
 * Returns the body of a successful response, or throws an error with its `status`.
 *
 * @param {Endpoint} endpoint @param {string} path @param {object} body @param {RequestInit} [init]
 */
async function postJson({ url, fetch: sendRequest = fetch }, path, body, init = { credentials: 'include', signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }) {
  const response = await sendRequest(`${url.replace(/\/$/, '')}/${path}`, {
    ...init, method: 'POST', headers: { 'content-type': 'application/json' }, body: JSON.stringify(body),
  });
  if (response.ok) return response.json();
  throw Object.assign(new Error(`POST ${path} returned status ${response.status}: ${await response.text()}`), { status: response.status });
}

module.exports = { MAX_BATCH_SIZE, fetchDiff, formatRevision, isStorableId, isolateInvalidItems, parseRevision, postJson };
