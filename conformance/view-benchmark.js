'use strict';

// Times view builds and queries on each server in turn, and checks every answer.
// Usage: node view-benchmark.js DOCUMENT_COUNT URL_WITH_CREDENTIALS...

const assert = require('node:assert/strict');
const crypto = require('node:crypto');
const { setTimeout: sleep } = require('node:timers/promises');
const { Database } = require('./client');

const ROUND_COUNT = 3;
const QUERY_COUNT = 150;
const CLINIC_COUNT = 100;
const documentCount = Number(process.argv[2]);

/** Each entry maps a clinic to a query, and to the expected sum of the values of its rows. */
const QUERIES = {
  key: (clinic) => [`reduce=false&key=[${clinic},${clinic}]`, 2],
  hundredRows: (clinic) => [`reduce=false&startkey=[${clinic}]&limit=100`, 200],
  hundredDocuments: (clinic) => [`reduce=false&startkey=[${clinic}]&limit=100&include_docs=true`, 200],
  clinicSum: (clinic) => [`startkey=[${clinic}]&endkey=[${clinic},{}]`, (2 * documentCount) / CLINIC_COUNT],
  allClinicSums: () => ['group_level=1', 2 * documentCount],
};

async function loadDatabase(serverUrl) {
  const database = new Database(serverUrl, `benchmark_${crypto.randomBytes(8).toString('hex')}`);
  await database.fetchJson('PUT', '?q=8');
  for (let start = 0; start < documentCount; start += 2000) {
    const docs = Array.from({ length: 2000 }, (_, offset) => ({
      _id: `d${start + offset}`, number: start + offset, clinic: offset % CLINIC_COUNT, dose: 2,
      notes: Array.from({ length: 10 }, (_, day) => ({ day, text: crypto.randomBytes(60).toString('hex') })),
    }));
    await database.fetchJson('POST', '/_bulk_docs', { docs });
  }
  return database;
}

async function measureRound(database, round) {
  const path = `/_design/round${round}/_view/doses?`;
  const buildStart = performance.now();
  await database.fetchJson('PUT', `/_design/round${round}`, {
    views: { doses: { map: `function (doc) { emit([doc.clinic, doc.number], doc.dose); /* ${round} */ }`, reduce: '_sum' } },
  });
  while ((await database.sendRequest('GET', `${path}reduce=false&limit=0`)).json.total_rows !== documentCount) await sleep(50);
  const millis = { build: Math.round(performance.now() - buildStart) };
  for (const [name, createQuery] of Object.entries(QUERIES)) {
    const durations = [];
    for (let index = 0; index < QUERY_COUNT; index++) {
      const [query, expectedSum] = createQuery(index % CLINIC_COUNT);
      const start = performance.now();
      const { rows } = await database.fetchJson('GET', path + query);
      durations.push(performance.now() - start);
      assert.equal(rows.reduce((sum, row) => sum + row.value, 0), expectedSum, query);
    }
    millis[name] = `${durations[0].toFixed(1)}/${durations.sort((left, right) => left - right)[QUERY_COUNT / 2].toFixed(2)}`;
  }
  console.log(new URL(database.url).host, JSON.stringify(millis));
}

async function runBenchmark() {
  assert.ok(documentCount > 0 && documentCount % 10000 === 0, 'DOCUMENT_COUNT must be a positive multiple of 10000');
  const databases = await Promise.all(process.argv.slice(3).map(loadDatabase));
  console.log('Milliseconds; for a query, the first and the median.');
  for (let round = 0; round < ROUND_COUNT; round++) {
    for (const database of databases) await measureRound(database, round);
  }
  await Promise.all(databases.map((database) => database.fetchJson('DELETE', '')));
}

runBenchmark();
