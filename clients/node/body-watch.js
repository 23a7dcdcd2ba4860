'use strict';

// Ends the response bodies of a node that has stopped answering. Only the caller knows where to resume them.

const http = require('node:http');
const https = require('node:https');
const { Readable, isReadable } = require('node:stream');

const MAX_TIMEOUT_COUNT = 3;
const MIN_PROBE_TIMEOUT_MS = 3000;
const MAX_CONTROL_PROBE_COUNT = 3;

/** A smaller body is sent together with its response head. */
const MIN_WATCHED_BODY_BYTES = 16384;

/**
 * A probe through the caller's `fetch` can wait in a full connection pool, behind the bodies that it watches.
 * So a failed one counts only if a probe on a connection of its own times out too.
 * Both can wait in a saturated link or event loop, so another node must answer, and the body must make no progress.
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

  /**
   * Returns `response` or its equivalent, and calls `abortBody` if `origin` stops answering before the body has ended.
   *
   * @param {Response} response @param {string} origin @param {string[]} origins Those of all nodes. @param {(reason: Error) => void} abortBody
   */
  watchBody(response, origin, origins, abortBody) {
    if (!response.body || origins.length === 1 || Number(response.headers.get('content-length') ?? Infinity) < MIN_WATCHED_BODY_BYTES) return response;
    const progress = { chunkCount: 0 };
    const watchedResponse = countChunks(response, progress);
    // A caller may drop a response without reading it.
    const body = new WeakRef(/** @type {any} */ (watchedResponse.body));
    let timeoutCount = 0;
    let formerChunkCount = 0;
    const timer = setTimeout(async () => {
      if (!isReadable(body.deref())) return;
      if (!this.#hasConnectedByOrigin.has(origin)) void this.#detectTimeout(origin);
      const isPaused = progress.chunkCount === formerChunkCount && await this.#detectPause(origin, origins);
      timeoutCount = isPaused && progress.chunkCount === formerChunkCount ? timeoutCount + 1 : 0;
      formerChunkCount = progress.chunkCount;
      if (timeoutCount < MAX_TIMEOUT_COUNT) timer.refresh();
      else abortBody(new Error(`${origin} did not answer ${timeoutCount} consecutive probes during the response body`));
    }, this.intervalMs).unref();
    return watchedResponse;
  }

  /** @param {string} origin @param {string[]} origins */
  async #detectPause(origin, origins) {
    if (await this.probeNode(origin)) return false;
    const controlOrigins = origins.filter((other) => other !== origin).slice(0, MAX_CONTROL_PROBE_COUNT);
    const [hasTimeout, ...controlResults] = await Promise.all([this.#detectTimeout(origin), ...controlOrigins.map((other) => this.probeNode(other))]);
    return hasTimeout && controlResults.includes(true);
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

/** Returns a response whose body counts its chunks in `progress`. @param {Response} response @param {{chunkCount: number}} progress @returns {Response} */
function countChunks(response, progress) {
  const body = /** @type {any} */ (response.body);
  if (body instanceof Readable) {
    const { push } = body;
    body.push = (...pushArguments) => {
      progress.chunkCount++;
      return push.apply(body, pushArguments);
    };
  }
  if (!(body instanceof ReadableStream)) return response;
  let reader;
  // It reads only on demand, so `fetch` can still close the connection of a dropped response.
  const stream = new ReadableStream({
    type: 'bytes',
    async pull(controller) {
      reader ??= response.body.getReader();
      let result;
      do result = await reader.read(); while (result.value?.length === 0);
      progress.chunkCount++;
      // A byte stream detaches the buffer of a chunk, which may be shared.
      if (!result.done) return controller.enqueue(new Uint8Array(result.value));
      controller.close();
      return controller.byobRequest?.respond(0);
    },
    cancel: (reason) => (reader ?? body).cancel(reason),
  });
  const ResponseClass = /** @type {typeof Response} */ (response.constructor);
  return Object.defineProperties(new ResponseClass(stream, response), { url: { value: response.url }, redirected: { value: response.redirected }, type: { value: response.type } });
}

module.exports = { BodyWatcher };
