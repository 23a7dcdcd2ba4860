'use strict';

// Ends the response bodies of a node that has stopped answering. Only the caller knows where to resume them.

const http = require('node:http');
const https = require('node:https');
const { isReadable } = require('node:stream');

const MAX_TIMEOUT_COUNT = 3;
const MIN_PROBE_TIMEOUT_MS = 3000;

/** A smaller body is sent together with its response head. */
const MIN_WATCHED_BODY_BYTES = 16384;

/**
 * A probe through the caller's `fetch` can wait in a full connection pool, behind the bodies that it watches.
 * So a failed one counts only if a probe on a connection of its own times out too.
 */
class BodyWatcher {
  /** Whether a direct connection has ever succeeded. Behind a proxy, none may. @type {Map<string, boolean>} */
  #hasConnectedByOrigin = new Map();

  /** @type {Map<string, Promise<boolean>>} */
  #pendingProbesByOrigin = new Map();

  /** @param {(origin: string) => Promise<boolean>} probeNode Uses the caller's `fetch`. @param {number} intervalMs */
  constructor(probeNode, intervalMs) {
    this.probeNode = probeNode;
    this.intervalMs = intervalMs;
  }

  /** Calls `abortBody` if `origin` stops answering before the body has ended. @param {Response} response @param {string} origin @param {(reason: Error) => void} abortBody */
  watchBody(response, origin, abortBody) {
    if (!response.body || Number(response.headers.get('content-length') ?? Infinity) < MIN_WATCHED_BODY_BYTES) return;
    // A caller may drop a response without reading it.
    const body = new WeakRef(/** @type {any} */ (response.body));
    let timeoutCount = 0;
    const timer = setTimeout(async () => {
      if (!isReadable(body.deref())) return;
      if (!this.#hasConnectedByOrigin.has(origin)) void this.#detectTimeout(origin);
      timeoutCount = !await this.probeNode(origin) && await this.#detectTimeout(origin) ? timeoutCount + 1 : 0;
      if (timeoutCount < MAX_TIMEOUT_COUNT) timer.refresh();
      else abortBody(new Error(`${origin} did not answer ${timeoutCount} consecutive probes during the response body`));
    }, this.intervalMs).unref();
  }

  /** Returns whether a direct probe of `origin` times out. Any other error, such as an unknown certificate, shows no pause. @param {string} origin */
  #detectTimeout(origin) {
    if (!this.#hasConnectedByOrigin.has(origin)) this.#hasConnectedByOrigin.set(origin, false);
    const probe = this.#pendingProbesByOrigin.get(origin) ?? new Promise((resolve) => {
      const signal = AbortSignal.timeout(Math.max(this.intervalMs, MIN_PROBE_TIMEOUT_MS));
      (origin.startsWith('https:') ? https : http).request(`${origin}/_up`, { method: 'HEAD', agent: false, signal })
        .on('socket', (socket) => socket.unref().once('connect', () => this.#hasConnectedByOrigin.set(origin, true)))
        .on('response', (response) => {
          response.resume();
          resolve(false);
        })
        .on('error', () => resolve(signal.aborted && Boolean(this.#hasConnectedByOrigin.get(origin))))
        .end();
    }).finally(() => this.#pendingProbesByOrigin.delete(origin));
    this.#pendingProbesByOrigin.set(origin, probe);
    return probe;
  }
}

module.exports = { BodyWatcher };
