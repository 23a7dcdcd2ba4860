'use strict';

// The client side of docs/reference/routing.md.

const { createHash, randomInt } = require('node:crypto');
const querystring = require('node:querystring');
const { BodyWatcher } = require('./body-watch');

/**
 * @typedef {(url: string, init?: RequestInit) => Promise<Response>} Fetch
 * @typedef {{node: number, version: number, salt: string | null, partitioned: boolean, shards: number[][]}} RoutingTable
 * @typedef {{table?: RoutingTable, nextRefreshMs: number}} DatabaseState
 * @typedef {{database: string, id?: string, partition?: string}} Target `database` is URL-encoded.
 */

const MAX_DATABASE_COUNT = 10000;
const MAX_ATTEMPT_COUNT = 4;
const FULL_WEIGHT = 100;
const WEIGHT_VALIDITY_MS = 5000;

/** The errors that occur before a connection exists, so the server has received nothing. */
const CONNECT_ERROR_CODES = new Set(['ECONNREFUSED', 'ENOTFOUND', 'EAI_AGAIN', 'UND_ERR_CONNECT_TIMEOUT']);

/** @type {WeakMap<object, AbortSignal[]>} `AbortSignal.any` does not keep a caller's timeout from being collected. */
const SIGNALS_BY_BODY = new WeakMap();

/**
 * Returns a `fetch` that sends a request for one document or partition to a node with a copy.
 *
 * @param {object} options
 * @param {string[] | (() => string[])} options.urls The origins of the nodes. No other host gets a routed request.
 * @param {Fetch} [options.fetch] Sends the requests. PouchDB needs `PouchDB.fetch`.
 * @param {number} [options.refreshIntervalMs] The minimum time between two reads of a routing table.
 * @param {number} [options.failoverTimeoutMs] A node that takes longer to answer for a document, or a probe, is avoided.
 * @returns {(input: string | URL | Request, init?: RequestInit) => Promise<Response>}
 */
function createShardAwareFetch({ urls, fetch = globalThis.fetch, refreshIntervalMs = 5000, failoverTimeoutMs = 1000 }) {
  /** @type {Map<string, number | undefined>} Has only the origins that answered since their last failure, also with a refusal. */
  const nodeIdsByOrigin = new Map();
  /** @type {Map<string, DatabaseState>} */
  const statesByDatabase = new Map();
  /** @type {Map<string, {result: Promise<boolean>, expiryMs: number}>} */
  const probesByOrigin = new Map();
  /** @type {Map<string, {weight: number, expiryMs: number}>} Has only the origins with a reduced weight. */
  const weightsByOrigin = new Map();
  const bodyWatcher = new BodyWatcher(getProbeResult, failoverTimeoutMs);
  const fixedOrigins = typeof urls === 'function' ? [] : urls.map(parseOrigin);

  /** @param {string} origin @param {Target} target @param {DatabaseState} state @param {RequestInit} init */
  async function fetchTable(origin, { database, partition }, state, init) {
    const credentials = [...new Headers(init.headers)].filter(([name]) => name === 'authorization' || name === 'cookie');
    const readTable = async (path) => {
      const response = await fetch(`${origin}/${path}/_routing`, {
        headers: Object.fromEntries(credentials),
        signal: AbortSignal.timeout(Math.max(refreshIntervalMs, failoverTimeoutMs)),
      });
      return { status: response.status, table: /** @type {RoutingTable} */ (await response.json()) };
    };
    try {
      let { status, table } = await readTable(database);
      // A user of one partition has no right in the database.
      if (status === 403 && partition) ({ status, table } = await readTable(`${database}/_partition/${encodeURIComponent(partition)}`));
      if (status === 200) {
        nodeIdsByOrigin.set(origin, table.node);
        if (table.version >= (state.table?.version ?? 0)) state.table = table;
      } else if (status < 500 && !nodeIdsByOrigin.has(origin)) {
        nodeIdsByOrigin.set(origin, undefined);
      }
    } catch {
      nodeIdsByOrigin.delete(origin);
    }
  }

  /** Returns whether `origin` answers in time, with any status. @param {string} origin */
  async function probeNode(origin) {
    try {
      await fetch(`${origin}/_up`, { method: 'HEAD', signal: AbortSignal.timeout(failoverTimeoutMs) });
      return true;
    } catch {
      return false;
    }
  }

  /** As `probeNode`, but concurrent requests share one probe in each `failoverTimeoutMs`. @param {string} origin */
  function getProbeResult(origin) {
    let probe = probesByOrigin.get(origin);
    if (probe === undefined || performance.now() >= probe.expiryMs) {
      probe = { result: probeNode(origin), expiryMs: performance.now() + failoverTimeoutMs };
      probesByOrigin.set(origin, probe);
    }
    return probe.result;
  }

  /** The result retains no response. It avoids `origin`, so the caller's next request goes to another node. @param {string} origin @param {AbortController} attempt */
  function createAbortAction(origin, attempt) {
    return (/** @type {Error} */ reason) => {
      nodeIdsByOrigin.delete(origin);
      attempt.abort(reason);
    };
  }

  /**
   * Returns the cached table, and refreshes it in the background if that is due.
   * @param {Target} target @param {string[]} origins @param {RequestInit} init
   * @returns {RoutingTable | undefined}
   */
  function getTable(target, origins, init) {
    const { database } = target;
    let state = statesByDatabase.get(database);
    if (state === undefined) {
      if (statesByDatabase.size === MAX_DATABASE_COUNT) statesByDatabase.clear();
      state = { nextRefreshMs: 0 };
      statesByDatabase.set(database, state);
    }
    if (performance.now() >= state.nextRefreshMs) {
      state.nextRefreshMs = performance.now() + refreshIntervalMs;
      const randomOrigin = origins[randomInt(origins.length)];
      for (const origin of origins) {
        if (origin === randomOrigin || nodeIdsByOrigin.get(origin) === undefined) void fetchTable(origin, target, state, init);
      }
    }
    return state.table;
  }

  /** @param {string} origin @param {Response} response */
  function recordWeight(origin, response) {
    const weight = Number(response.headers.get('purgedb-weight'));
    if (weight > 0) weightsByOrigin.set(origin, { weight, expiryMs: performance.now() + WEIGHT_VALIDITY_MS });
    else weightsByOrigin.delete(origin);
  }

  /** Returns the origins that this request avoids. One of weight `w` is left out in `w` percent of the calls. */
  function drawAvoidedOrigins() {
    return [...weightsByOrigin].filter(([, { weight, expiryMs }]) => performance.now() < expiryMs && randomInt(FULL_WEIGHT) >= weight).map(([origin]) => origin);
  }

  /**
   * Returns the origins to try: copies in random order, then other responsive nodes, then the avoided ones, then the rest.
   * @param {string[]} origins @param {string} requestedOrigin @param {number[]} copyNodeIds
   */
  function rankOrigins(origins, requestedOrigin, copyNodeIds) {
    const copies = origins.filter((origin) => copyNodeIds.includes(nodeIdsByOrigin.get(origin) ?? -1));
    const others = [requestedOrigin, ...rotateRandomly(origins)];
    const responsive = others.filter((origin) => nodeIdsByOrigin.has(origin));
    const avoided = drawAvoidedOrigins();
    const isPreferred = (/** @type {string} */ origin) => !avoided.includes(origin);
    const preferred = [...rotateRandomly(copies.filter(isPreferred)), ...responsive.filter(isPreferred)];
    return [...new Set([...preferred, ...copies, ...responsive, ...others])].slice(0, MAX_ATTEMPT_COUNT);
  }

  return async function fetchFromCopy(input, init = {}) {
    // The body of a Request can be read only once.
    if (input instanceof Request) return /** @type {typeof globalThis.fetch} */ (fetch)(input, init);
    const url = new URL(input);
    const origins = typeof urls === 'function' ? urls().map(parseOrigin) : fixedOrigins;
    if (!origins.includes(url.origin) || url.username !== '') return fetch(url.href, init);

    const target = parseTarget(url.pathname);
    const routingId = target.partition ?? target.id;
    const table = isDatabaseName(target.database) ? getTable(target, origins, init) : undefined;
    const copyNodeIds = table?.salt && routingId ? table.shards[computeShardIndex(table, routingId)] : [];
    let candidates = rankOrigins(origins, url.origin, copyNodeIds);
    const method = init.method?.toUpperCase() ?? 'GET';
    const isLongpoll = ['GET', 'POST'].includes(method) && isRepeatableLongpoll(url, init);
    const isRead = isLongpoll || ['GET', 'HEAD'].includes(method);

    return new Promise((resolve, reject) => {
      /** @type {Map<AbortController, string>} With their origins. A slow read continues beside its successor, which may be slower. */
      const pendingAttempts = new Map();
      /** @type {WeakSet<AbortController>} */
      const overdueAttempts = new WeakSet();
      /** @type {Response | undefined} */
      let refusal;

      async function runNextAttempt() {
        const origin = candidates.shift();
        if (origin === undefined) return;
        const attempt = new AbortController();
        pendingAttempts.set(attempt, origin);
        const timer = setTimeout(async () => {
          // A query or a feed may take any time, as long as its node responds.
          const needsProbe = target.id === undefined || overdueAttempts.has(attempt);
          const isHealthy = needsProbe && (await getProbeResult(origin));
          if (!pendingAttempts.has(attempt)) return;
          timer.refresh();
          if (isHealthy) return;
          nodeIdsByOrigin.delete(origin);
          const hasSuccessor = overdueAttempts.has(attempt) && [...pendingAttempts.keys()].some((other) => !overdueAttempts.has(other));
          overdueAttempts.add(attempt);
          if (!isRead || hasSuccessor) return;
          if (needsProbe) {
            // A pause can last for hours, so the origins of the failed attempts may have recovered.
            const pendingOrigins = new Set(pendingAttempts.values());
            candidates = [...new Set([...candidates, ...rotateRandomly(origins)])].filter((candidate) => !pendingOrigins.has(candidate)).slice(0, MAX_ATTEMPT_COUNT);
          }
          void runNextAttempt();
        }, failoverTimeoutMs);
        let failure;
        try {
          const signals = init.signal ? [init.signal, attempt.signal] : [attempt.signal];
          const signal = AbortSignal.any(signals);
          let response = await fetch(origin + url.pathname + url.search, { ...init, signal });
          recordWeight(origin, response);
          // A longpoll waits after its response head, so the attempt lasts until the end of its body.
          const isBuffered = isLongpoll && response.status === 200;
          if (isBuffered) response = await bufferResponse(response);
          SIGNALS_BY_BODY.set(response.body ?? response, [signal, ...signals]);
          refusal?.arrayBuffer().catch(() => {});
          refusal = response.status === 503 ? response : undefined;
          if (refusal === undefined) {
            pendingAttempts.delete(attempt);
            pendingAttempts.forEach((_, other) => other.abort());
            return resolve(isBuffered ? response : bodyWatcher.watchBody(response, origin, origins, createAbortAction(origin, attempt)));
          }
        } catch (error) {
          if (init.signal?.aborted || attempt.signal.aborted) return reject(error);
          failure = error;
        } finally {
          pendingAttempts.delete(attempt);
          clearTimeout(timer);
        }
        nodeIdsByOrigin.delete(origin);
        if (isRead || (isConnectError(failure) && isReplayable(init.body))) void runNextAttempt();
        if (pendingAttempts.size === 0) return refusal ? resolve(refusal) : reject(failure);
      }

      void runNextAttempt();
    });
  };
}

/**
 * Returns the shard of a document id or of a partition name. `table.salt` must not be null.
 * @param {RoutingTable} table @param {string} id @returns {number}
 */
function computeShardIndex(table, id) {
  const colonIndex = table.partitioned && !id.startsWith('_') ? id.indexOf(':') : -1;
  const hash = createHash('sha256')
    .update(table.salt ?? '', 'hex')
    .update(colonIndex > 0 ? id.slice(0, colonIndex) : id)
    .digest();
  return Math.floor((hash.readUInt32BE() * table.shards.length) / 2 ** 32);
}

/** @param {string} segment @returns {boolean} */
function isDatabaseName(segment) {
  return segment === '_users' || /^[^_]/.test(segment);
}

/** @param {string} pathname @returns {Target} */
function parseTarget(pathname) {
  const [, database, first, second, third] = pathname.split('/');
  if (!first || !isDatabaseName(database)) return { database };
  const name = decodeSegment(first);
  const isIndexQuery = name.startsWith('_design') && (name === '_design' ? third : second)?.startsWith('_');
  if (isIndexQuery) return { database };
  if (!name.startsWith('_') || /^_(local|design)\//.test(name)) return { database, id: name };
  if (second && ['_local', '_design'].includes(name)) return { database, id: `${name}/${decodeSegment(second)}` };
  if (second && name === '_partition') return { database, partition: decodeSegment(second) };
  return { database };
}

/** As on the server, `+` is a space. @param {string} segment @returns {string} */
function decodeSegment(segment) {
  return querystring.unescape(segment.replaceAll('+', ' '));
}

/** @param {string} url @returns {string} */
function parseOrigin(url) {
  const { origin, href } = new URL(url);
  if (href !== `${origin}/`) throw new TypeError(`the element of urls for ${origin} must have no credentials, path or query`);
  return origin;
}

/** @param {string[]} origins @returns {string[]} */
function rotateRandomly(origins) {
  const startIndex = origins.length > 1 ? randomInt(origins.length) : 0;
  return [...origins.slice(startIndex), ...origins.slice(0, startIndex)];
}

/**
 * A longpoll from `now` is not repeatable, because a second request would skip the changes since the first.
 * @param {URL} url @param {RequestInit} init @returns {boolean}
 */
function isRepeatableLongpoll({ pathname, searchParams }, { headers, body }) {
  if (!/^\/[^/]+(\/_partition\/[^/]+)?\/_changes$/.test(pathname) || searchParams.get('feed') !== 'longpoll' || !isReplayable(body)) return false;
  const tokens = [searchParams.get('since'), searchParams.get('last-event-id'), new Headers(headers).get('last-event-id')];
  const bodyText = ArrayBuffer.isView(body) ? new TextDecoder().decode(body) : String(body);
  return !tokens.some((token) => token === 'now' || token === '"now"') && !/"(since|last-event-id)"\s*:\s*"(\\")?now/.test(bodyText);
}

/** Returns a response of the same class whose body is in memory. @param {Response} response @returns {Promise<Response>} */
async function bufferResponse(response) {
  const ResponseClass = /** @type {typeof Response} */ (response.constructor);
  const buffered = new ResponseClass(Buffer.from(await response.arrayBuffer()), response);
  return Object.defineProperty(buffered, 'url', { value: response.url });
}

/** @param {any} error @returns {boolean} */
function isConnectError(error) {
  const cause = error?.cause ?? error;
  return CONNECT_ERROR_CODES.has(cause?.code) || cause?.syscall === 'connect';
}

/** @param {RequestInit['body']} body @returns {boolean} */
function isReplayable(body) {
  return body === undefined || body === null || typeof body === 'string' || ArrayBuffer.isView(body);
}

module.exports = { createShardAwareFetch, computeShardIndex };
