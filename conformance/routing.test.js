'use strict';

// The shard-aware fetch of clients/node, against the cluster and against mock nodes.

const assert = require('node:assert/strict');
const { once } = require('node:events');
const http = require('node:http');
const { test } = require('node:test');
const { setTimeout: sleep } = require('node:timers/promises');
const v8 = require('node:v8');
const vm = require('node:vm');
const PouchDB = require('pouchdb').plugin(require('pouchdb-adapter-memory'));
const { createShardAwareFetch } = require('../clients/node');
const { createDatabase } = require('./client');

const OPTIONS = { timeout: 60000 };

/** Starts three mock nodes. The only shard has one copy, on node 1. */
async function startMockCluster(context, fetch = undefined) {
  const cluster = { table: { version: 1, salt: '00', partitioned: false, shards: [[1]] }, writeCount: 0, handlers: [], servers: [] };
  for (const node of [0, 1, 2]) {
    const server = http.createServer((request, response) => {
      response.setHeader('connection', 'close');
      if (cluster.pausedNode === node) return undefined;
      if (request.url === '/_up') return response.end();
      if (request.url.endsWith('/_routing')) return response.end(JSON.stringify({ ...cluster.table, node }));
      // A second attempt of waitForRoute can arrive after a test has set its handlers.
      if (request.url.endsWith('/route')) return response.end(String(node));
      cluster.writeCount += request.method === 'PUT' ? 1 : 0;
      return cluster.handlers[node] ? cluster.handlers[node](response) : response.end(String(node));
    });
    await once(server.listen(0, '127.0.0.1'), 'listening');
    context.after(() => server.close().closeAllConnections());
    cluster.servers.push(server);
  }
  const urls = cluster.servers.map((server) => `http://127.0.0.1:${server.address().port}`);
  const fetchFromCopy = createShardAwareFetch({ urls, fetch, refreshIntervalMs: 20, failoverTimeoutMs: 200 });
  cluster.sendRequest = (method, path = 'doc', signal = undefined) => fetchFromCopy(`${urls[0]}/db/${path}`, { method, signal, body: method === 'GET' ? undefined : '{}' });
  cluster.waitForRoute = async (node) => {
    while ((await (await cluster.sendRequest('GET', 'route')).json()) !== node);
  };
  cluster.findNode = (response) => urls.indexOf(new URL(response.url).origin);
  await cluster.waitForRoute(1);
  return cluster;
}

test('routing: a copy with a reduced weight gets few requests, and all again at its full weight', OPTIONS, async (context) => {
  const cluster = await startMockCluster(context);
  const countAnswers = async (node, requestCount) => {
    let answerCount = 0;
    for (let count = 0; count < requestCount; count++) answerCount += (await (await cluster.sendRequest('GET')).json()) === node ? 1 : 0;
    return answerCount;
  };
  cluster.handlers[1] = (response) => response.setHeader('PurgeDB-Weight', '1').end('1');

  assert.ok((await countAnswers(1, 200)) < 30);

  cluster.handlers[1] = undefined;
  await cluster.waitForRoute(1);
  assert.ok((await countAnswers(1, 50)) > 25);
});

test('routing: PouchDB syncs documents and attachments through the adapter', OPTIONS, async (context) => {
  const database = await createDatabase(context, process.env.COUCH_URL);
  const urls = [process.env.COUCH_URL, process.env.SECOND_NODE_URL].map((url) => new URL(url).origin);
  const readOrigins = new Set();
  const recordFetch = (url, init) => {
    if (url.includes('/visit')) readOrigins.add(new URL(url).origin);
    return PouchDB.fetch(url, init);
  };
  const remote = new PouchDB(database.urlWithCredentials, { fetch: createShardAwareFetch({ urls, fetch: recordFetch }) });
  const device = new PouchDB(database.name, { adapter: 'memory' });
  context.after(() => device.destroy());
  await remote.put({ _id: 'visit/ä 1', _attachments: { scan: { content_type: 'a/b', data: Buffer.from('scan') } } });
  await device.put({ _id: 'offline' });

  await device.sync(remote);
  while (readOrigins.size < urls.length) await remote.get('visit/ä 1');

  assert.equal(String(await device.getAttachment('visit/ä 1', 'scan')), 'scan');
  assert.equal((await remote.get('offline'))._id, 'offline');
});

test('routing: a user of one partition reads the table below it', OPTIONS, async (context) => {
  const database = await createDatabase(context, process.env.COUCH_URL, '?partitioned=true');
  const urls = [process.env.COUCH_URL, process.env.SECOND_NODE_URL].map((url) => new URL(url).origin);
  const readOrigins = new Set();
  const fetchFromCopy = createShardAwareFetch({
    urls,
    async fetch(url, init) {
      if (url.endsWith('/c1:1')) readOrigins.add(new URL(url).origin);
      return url.endsWith(`/${database.name}/_routing`) ? Response.json({ error: 'forbidden' }, { status: 403 }) : fetch(url, init);
    },
  });

  for (let readCount = 0; readOrigins.size < urls.length; readCount++) {
    assert.ok(readCount < 10000, 'every read went to the node of its URL');
    await (await fetchFromCopy(`${database.url}/_partition/c1/c1:1`, { headers: { authorization: database.authorization } })).text();
  }

  assert.deepEqual((await database.getPartition('c1').fetchJson('GET', '/_routing')).shards, (await database.fetchJson('GET', '/_routing')).shards);
});

test('routing: requests follow a move', OPTIONS, async (context) => {
  const cluster = await startMockCluster(context);
  cluster.table = { ...cluster.table, version: 2, shards: [[2]] };

  await cluster.waitForRoute(2);

  assert.equal(await (await cluster.sendRequest('PUT')).json(), 2);
});

test('routing: a write fails over if its connection is refused', OPTIONS, async (context) => {
  const cluster = await startMockCluster(context);
  await once(cluster.servers[1].close(), 'close');

  assert.equal((await cluster.sendRequest('PUT')).status, 200);
  assert.equal(cluster.writeCount, 1);
});

for (const path of ['_design/settings', '_all_docs', '_design/search/_nouveau/text?q=a']) {
  test(`routing: a read of ${path} leaves a paused node`, OPTIONS, async (context) => {
    const cluster = await startMockCluster(context);
    cluster.pausedNode = 0;

    assert.notEqual(await (await cluster.sendRequest('GET', path)).json(), 0);
  });
}

/** The first node that gets a request sends a response head and pauses. Other nodes answer in full. */
function pauseAfterResponseHead(cluster) {
  cluster.handlers = [0, 1, 2].map((node) => (response) => {
    response.write('{"results":[');
    if (cluster.pausedNode === undefined) cluster.pausedNode = node;
    else response.end('1]}');
  });
}

for (const [fetchName, fetch] of Object.entries({ 'the global fetch': undefined, 'PouchDB.fetch': PouchDB.fetch })) {
  for (const method of ['GET', 'POST']) {
    test(`routing: a ${method} longpoll of ${fetchName} leaves a node that pauses after the response head`, OPTIONS, async (context) => {
      const cluster = await startMockCluster(context, fetch);
      pauseAfterResponseHead(cluster);

      const response = await cluster.sendRequest(method, '_changes?feed=longpoll&since=0');

      assert.equal(response.status, 200);
      assert.equal(response.headers.get('connection'), 'close');
      assert.deepEqual(await response.json(), { results: [1] });
    });
  }
}

test('routing: a longpoll of a partition leaves a node that pauses after the response head', OPTIONS, async (context) => {
  const cluster = await startMockCluster(context);
  pauseAfterResponseHead(cluster);

  const response = await cluster.sendRequest('GET', '_partition/c1/_changes?feed=longpoll&since=0');

  assert.equal(response.headers.get('connection'), 'close');
  assert.deepEqual(await response.json(), { results: [1] });
});

test('routing: a longpoll whose last node pauses returns to a node that failed earlier', OPTIONS, async (context) => {
  const cluster = await startMockCluster(context);
  let requestCount = 0;
  cluster.handlers = [0, 1, 2].map((node) => (response) => {
    requestCount++;
    if (requestCount <= 2) return void response.destroy();
    response.write('{"results":[');
    if (requestCount === 3) cluster.pausedNode = node;
    else response.end('1]}');
  });

  const response = await cluster.sendRequest('GET', '_changes?feed=longpoll&since=0');

  assert.deepEqual(await response.json(), { results: [1] });
});

for (const query of ['feed=longpoll&since=now', 'feed=continuous']) {
  test(`routing: a feed with ${query} is not resent after its response head`, OPTIONS, async (context) => {
    const cluster = await startMockCluster(context);
    pauseAfterResponseHead(cluster);

    const response = await cluster.sendRequest('GET', `_changes?${query}`);

    assert.equal(String(Buffer.from((await response.body.getReader().read()).value)), '{"results":[');
  });
}

/** Opens a continuous feed whose node fails each probe of the `fetch` option, and returns its body and the server's response. */
async function openFeedWithFailingProbes(context) {
  const cluster = await startMockCluster(context);
  const urls = cluster.servers.map((server) => `http://127.0.0.1:${server.address().port}`);
  let isOpen = false;
  const fetchFromCopy = createShardAwareFetch({
    urls,
    failoverTimeoutMs: 10,
    async fetch(url, init) {
      // Without a routing table or an earlier failed probe, the feed stays on node 0.
      if (url.endsWith('/_routing') || (isOpen && url === `${urls[0]}/_up`)) throw new Error('timeout');
      return url.endsWith('/_up') ? new Response() : fetch(url, init);
    },
  });
  let serverResponse;
  cluster.handlers[0] = (response) => {
    serverResponse = response;
    response.write('[');
  };
  const response = await fetchFromCopy(`${urls[0]}/db/_changes?feed=continuous`);
  isOpen = true;
  return { body: response.text(), serverResponse };
}

test('routing: a body that flows outlasts failed probes, as in a full connection pool', OPTIONS, async (context) => {
  const { body, serverResponse } = await openFeedWithFailingProbes(context);
  const outcome = body.catch((error) => error.name);

  for (let chunkCount = 0; chunkCount < 100; chunkCount++) {
    serverResponse.write(' ');
    await sleep(5);
  }
  serverResponse.end(']');

  assert.equal(await outcome, `[${' '.repeat(100)}]`);
});

test('routing: a continuous feed fails after a long pause of its node, and an idle feed in a full connection pool does not', OPTIONS, async (context) => {
  const { body, serverResponse } = await openFeedWithFailingProbes(context);
  const outcome = body.catch((error) => error.message);

  await Promise.all([undefined, PouchDB.fetch].map(async (fetch) => {
    const cluster = await startMockCluster(context, fetch);
    cluster.handlers = Array(3).fill((response) => response.write('{"results":['));
    const response = await cluster.sendRequest('GET', '_changes?feed=continuous');
    // After an earlier pause, a late response head would let the client choose another node.
    cluster.pausedNode = cluster.findNode(response);
    cluster.handlers = Array(3).fill((response) => response.end('{"results":[1]}'));

    await assert.rejects(response.text());

    assert.deepEqual(await (await cluster.sendRequest('GET', '_changes?feed=continuous')).json(), { results: [1] });
  }));
  serverResponse.end(']');
  assert.equal(await outcome, '[]');
});

test('routing: a body outlasts the timeouts of its probes if it flows, or if no node answers, as on a saturated link', OPTIONS, async (context) => {
  const openFeed = async (fetch) => {
    const cluster = await startMockCluster(context, fetch);
    const serverResponses = [];
    cluster.handlers = [0, 1, 2].map((node) => (response) => (serverResponses[node] = response).write('['));
    const response = await cluster.sendRequest('GET', '_changes?feed=continuous');
    const node = cluster.findNode(response);
    return { cluster, node, serverResponse: serverResponses[node], outcome: response.json().catch((error) => error.message) };
  };
  const [idleFeed, controlFeed, ...flowingFeeds] = await Promise.all([undefined, undefined, undefined, PouchDB.fetch].map(openFeed));
  const pauseNode = ({ cluster, node }) => { cluster.pausedNode = node; };
  idleFeed.cluster.servers.forEach((server) => server.removeAllListeners('request').on('request', () => {}));
  flowingFeeds.forEach(pauseNode);
  const writer = setInterval(() => flowingFeeds.forEach(({ serverResponse }) => serverResponse.write(' ')), 20);
  context.after(() => clearInterval(writer));
  await sleep(1000);
  pauseNode(controlFeed);

  assert.match(await controlFeed.outcome, /consecutive probes/);

  clearInterval(writer);
  for (const { serverResponse, outcome } of [idleFeed, ...flowingFeeds]) {
    serverResponse.end(']');
    assert.deepEqual(await outcome, []);
  }
});

test('routing: a read that waits for a paused node returns to the nodes that refused it', OPTIONS, async (context) => {
  const cluster = await startMockCluster(context);
  let requestCount = 0;
  cluster.handlers = Array(3).fill((response) => response.writeHead(++requestCount <= 2 ? 503 : 200).end('{}'));
  cluster.pausedNode = 1;

  assert.equal((await cluster.sendRequest('GET')).status, 200);
});

test('routing: a slow read succeeds although the last candidate is down', OPTIONS, async (context) => {
  const cluster = await startMockCluster(context);
  const slowResponse = new Promise((resolve) => { cluster.handlers[1] = resolve; });
  cluster.handlers[0] = (response) => response.destroy();
  cluster.handlers[2] = async (response) => {
    response.destroy();
    (await slowResponse).end('1');
  };

  assert.equal(await (await cluster.sendRequest('GET')).json(), 1);
});

test("routing: the caller's timeout ends a body after a garbage collection", OPTIONS, async (context) => {
  const cluster = await startMockCluster(context);
  cluster.handlers = Array(3).fill((response) => response.write('['));
  v8.setFlagsFromString('--expose-gc');
  const collector = setInterval(vm.runInNewContext('gc'), 50);
  context.after(() => clearInterval(collector));

  const text = cluster.sendRequest('GET', 'doc', AbortSignal.timeout(1000)).then((response) => response.text());

  await assert.rejects(text, { name: 'TimeoutError' });
});

const FAULTS = {
  'a lost connection': (response) => response.destroy(),
  'status 503': (response) => response.writeHead(503).end(),
  'a timeout': (response) => setTimeout(() => response.destroy(), 600),
};
for (const [faultName, handler] of Object.entries(FAULTS)) {
  test(`routing: after ${faultName} a read is resent and a write is not`, OPTIONS, async (context) => {
    const cluster = await startMockCluster(context);
    cluster.handlers[1] = handler;
    assert.equal((await cluster.sendRequest('GET')).status, 200);

    cluster.handlers = [handler, handler, handler];
    assert.equal(await cluster.sendRequest('PUT').then((response) => response.ok, () => false), false);
    assert.equal(cluster.writeCount, 1);
  });
}
