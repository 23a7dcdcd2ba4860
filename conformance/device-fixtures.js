'use strict';

// Fixtures for the tests of devices.

const assert = require('node:assert/strict');
const fs = require('node:fs/promises');
const os = require('node:os');
const { test } = require('node:test');
const { setTimeout: sleep } = require('node:timers/promises');
const { createRxDatabase } = require('rxdb');
const { replicateCouchDB } = require('rxdb/plugins/replication-couchdb');
const { getRxStorageMemory } = require('rxdb/plugins/storage-memory');
const { createDatabase, runCommand } = require('./client');

function defineTest(name, runTest, options) {
  test(`devices: ${name}`, { timeout: 120000, ...options }, async (context) => {
    const database = await createDatabase(context, process.env.COUCH_URL, '?partitioned=true&q=1');
    await runTest({ context, database, clinic: database.getPartition('c1') });
  });
}

async function waitUntil(condition) {
  const deadlineMs = Date.now() + 100000;
  while (!(await condition())) {
    assert.ok(Date.now() < deadlineMs, `timeout while waiting for ${condition}`);
    await sleep(50);
  }
}

/** Returns a function that reads the receipt, once the order is saved. */
async function saveOrder(endpoint, ids, members) {
  const { id } = await endpoint.fetchJson('POST', '/_erasures', { ids, reference: 'case 1', ...members });
  const readReceipt = () => endpoint.fetchJson('GET', `/_erasures/${id}`);
  await waitUntil(async () => (await readReceipt()).state !== 'running');
  return readReceipt;
}

/** Returns a collection, and a function that starts its replication. With `migrateDocument`, its schema has the next version. */
async function createRxDbDevice(context, clinic, { name = clinic.name, storage = getRxStorageMemory(), migrateDocument, autoMigrate, conflictHandler, attachments } = {}) {
  const device = await createRxDatabase({ name, storage, multiInstance: false });
  context.after(() => device.close());
  const schema = { version: migrateDocument ? 1 : 0, primaryKey: 'id', type: 'object', properties: { id: { type: 'string', maxLength: 100 }, note: { type: 'string' } }, ...attachments && { attachments } };
  const { records } = await device.addCollections({ records: { schema, conflictHandler, ...migrateDocument && { migrationStrategies: { 1: migrateDocument }, autoMigrate } } });
  let openedFeedCount = 0;
  async function sendRequest(url, init) {
    const response = await fetch(url, { ...init, headers: { ...init?.headers, authorization: clinic.authorization } });
    if (url.includes('since=now')) openedFeedCount++;
    return response;
  }
  // The first longpoll of a replication misses a write that precedes its arrival, and `awaitInSync` does not wait for it.
  const waitForFeeds = (count) => waitUntil(() => openedFeedCount >= count);
  const startReplication = (options) => replicateCouchDB({
    replicationIdentifier: 'clinic', collection: records, url: `${clinic.url}/`, live: true, pull: {}, push: {}, fetch: sendRequest, ...options,
  });
  return { records, sendRequest, startReplication, waitForFeeds };
}

/** Returns functions that back up `database`, and replace it with that backup. */
async function createBackupActions(context, database) {
  const directory = await fs.mkdtemp(`${os.tmpdir()}/purgedb-devices-`);
  context.after(() => fs.rm(directory, { recursive: true }));
  return {
    createBackup: () => runCommand('backup', database.name, `${directory}/backup`),
    restoreBackup: () => runCommand('restore', `${directory}/backup`, '--replace', '--drop-unresolved'),
  };
}

module.exports = { createBackupActions, createRxDbDevice, defineTest, saveOrder, waitUntil };
