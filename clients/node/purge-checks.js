'use strict';

// The client side of docs/reference/devices.md, for any local store.
// It uses no module of Node.js, so it also runs in a browser.

/**
 * @typedef {object} Options
 * @property {string} url The database or partition with which the device syncs, without credentials.
 * @property {typeof fetch} [fetch] Sends the requests, and adds the credentials.
 * @property {string} [deviceName] Registers the device in its partition, so that receipts count it.
 * @property {number} [intervalMs] The time between two checks.
 * @property {(doc: object) => unknown} [beforePurge] Is awaited before a revision is removed.
 * @property {(row: {id: string, rev?: string, reason: string}) => void} [onDenied] Gets a refused revision, which is not removed for that reason.
 * @property {(error: Error) => void} [onError] Gets the failure of a scheduled check, which is retried.
 *
 * @typedef {{checkPurges: () => Promise<void>, cancel: () => void}} Follower
 * @typedef {Record<string, {purged: string[], refused: string[], leaves: string[]}>} PurgeDiff
 */

const BATCH_SIZE = 5000;
const DEFAULT_INTERVAL_MS = 300000;
const MAX_RETRY_DELAY_MS = 30000;
const REQUEST_TIMEOUT_MS = 120000;

/** @param {Options} options @param {string[]} ids @returns {Promise<PurgeDiff>} */
async function fetchDiff(options, ids) {
  const diff = {};
  for (let start = 0; start < ids.length; start += BATCH_SIZE) {
    const body = Object.fromEntries(ids.slice(start, start + BATCH_SIZE).map((id) => [id, []]));
    Object.assign(diff, await postJson(options, '_purge_diff', body));
  }
  return diff;
}

/**
 * Runs `purgeDocuments` now and periodically, one call at a time, and confirms each to the server.
 *
 * @param {Options} options @param {() => Promise<void>} purgeDocuments @returns {Follower}
 */
function scheduleChecks(options, purgeDocuments) {
  const { deviceName, intervalMs = DEFAULT_INTERVAL_MS, onError = console.warn } = options;
  let lastCheck = Promise.resolve();
  let isCanceled = false;
  let timer;

  async function runCheck() {
    if (deviceName === undefined) return purgeDocuments();
    const devicePath = `_devices/${encodeURIComponent(deviceName)}`;
    const check = await postJson(options, `${devicePath}/check`, {});
    await purgeDocuments();
    await postJson(options, `${devicePath}/confirmation`, check);
  }

  function checkPurges() {
    lastCheck = lastCheck.then(runCheck, runCheck);
    return lastCheck;
  }

  function scheduleCheck(delayMs) {
    if (isCanceled) return;
    timer = setTimeout(() => checkPurges().then(() => scheduleCheck(intervalMs), (error) => {
      scheduleCheck(Math.min(intervalMs, MAX_RETRY_DELAY_MS));
      if (!isCanceled) onError(error);
    }), delayMs);
  }

  function cancel() {
    isCanceled = true;
    clearTimeout(timer);
  }

  scheduleCheck(0);
  return { checkPurges, cancel };
}

/** @param {Options} options @param {string} path @param {object} body */
async function postJson({ url, fetch: sendRequest = fetch }, path, body) {
  const response = await sendRequest(`${url.replace(/\/$/, '')}/${path}`, {
    method: 'POST',
    credentials: 'include',
    headers: { 'content-type': 'application/json' },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) throw new Error(`POST ${path} returned status ${response.status}: ${await response.text()}`);
  return response.json();
}

module.exports = { BATCH_SIZE, fetchDiff, postJson, scheduleChecks };
