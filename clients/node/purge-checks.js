'use strict';

// Schedules and confirms the checks of docs/reference/devices.md, for any local store.
// The helpers use no module of Node.js, so they also run in a browser.

const { postJson } = require('./purge-diff');

/**
 * @typedef {object} Options
 * @property {string} url The database or partition with which the device syncs, without credentials.
 * @property {typeof fetch} [fetch] Sends the requests, and adds the credentials.
 * @property {string} [deviceName] Registers the device in its partition, so that receipts count it.
 * @property {number} [intervalMs] The time between two checks.
 * @property {(doc: object) => unknown} [beforePurge] Is awaited before a revision is removed.
 * @property {(row: {id: string, rev?: string, reason: string}) => void} [onDenied] Gets a revision that stays on the device, and cannot be uploaded.
 * @property {(error: Error) => void} [onError] Gets the failure of a scheduled check, which is retried.
 *
 * @typedef {{checkPurges: () => Promise<void>, cancel: () => void}} Follower
 * @typedef {Follower & {requestCheck: () => void, finishChecks: () => void}} Scheduler
 */

const DEFAULT_INTERVAL_MS = 300000;
const MAX_RETRY_DELAY_MS = 30000;
const MAX_ATTEMPT_COUNT = 3;

/**
 * Runs `purgeDocuments` now and periodically, one call at a time. If it returns true, the device
 * holds nothing that may be purged, and the check is confirmed to the server.
 *
 * @param {Options} options @param {() => Promise<boolean>} purgeDocuments @returns {Scheduler}
 */
function scheduleChecks(options, purgeDocuments) {
  const { deviceName, intervalMs = DEFAULT_INTERVAL_MS, onError = console.warn } = options;
  let lastCheck = Promise.resolve();
  let isPeriodic = true;
  let isCanceled = false;
  let hasStarted = false;
  let timer;

  async function runCheck() {
    if (deviceName === undefined) return void await purgeDocuments();
    const devicePath = `_devices/${encodeURIComponent(deviceName)}`;
    // A refused registration must not keep purged documents on the device.
    const [registration] = await Promise.allSettled([postJson(options, `${devicePath}/check`, {})]);
    const isComplete = await purgeDocuments();
    if (registration.status === 'rejected') throw registration.reason;
    if (isComplete) await postJson(options, `${devicePath}/confirmation`, registration.value);
  }

  function checkPurges() {
    hasStarted = true;
    // The check of another tab would void the confirmation of this one.
    const runExclusively = () => runWithLock(`check/${deviceName}/${options.url}`, 'exclusive', runCheck);
    lastCheck = lastCheck.then(runExclusively, runExclusively);
    return lastCheck;
  }

  function scheduleCheck(delayMs) {
    if (isCanceled) return;
    clearTimeout(timer);
    timer = setTimeout(runScheduledCheck, delayMs);
  }

  async function runScheduledCheck() {
    try {
      await checkPurges();
      if (isPeriodic) scheduleCheck(intervalMs);
    } catch (error) {
      if (isPeriodic) scheduleCheck(Math.min(intervalMs, MAX_RETRY_DELAY_MS));
      if (!isCanceled) onError(error);
    }
  }

  function cancel() {
    isCanceled = true;
    clearTimeout(timer);
  }

  /** Lets the first check run, and schedules no other. */
  function finishChecks() {
    isPeriodic = false;
    if (hasStarted) clearTimeout(timer);
  }

  scheduleCheck(0);
  return { checkPurges, cancel, requestCheck: () => scheduleCheck(0), finishChecks };
}

/**
 * Calls `runAttempt` with `ids`, and again with the ids that it returns, whose documents changed meanwhile.
 *
 * @param {string[]} ids @param {(ids: string[]) => Promise<string[]>} runAttempt
 */
async function retryChangedDocuments(ids, runAttempt) {
  let remainingIds = ids;
  for (let attemptCount = 0; remainingIds.length > 0; attemptCount++) {
    if (attemptCount === MAX_ATTEMPT_COUNT) throw new Error(`${remainingIds.length} documents changed during each of ${MAX_ATTEMPT_COUNT} attempts.`);
    remainingIds = await runAttempt(remainingIds);
  }
}

/**
 * Holds a lock across the tabs of an origin. Node.js 20 and insecure origins have none.
 *
 * @template T @param {string} name @param {LockMode} mode @param {() => Promise<T>} runAction @returns {Promise<T>}
 */
function runWithLock(name, mode, runAction) {
  return globalThis.navigator?.locks?.request(`purgedb/${name}`, { mode }, runAction) ?? runAction();
}

/** @param {Options} options @param {{id: string, rev?: string, reason: string}} row */
function reportDenial(options, row) {
  (options.onDenied ?? console.warn)(row);
}

module.exports = { reportDenial, retryChangedDocuments, runWithLock, scheduleChecks };
