'use strict';

// Both purge helpers against one model, in Chromium. DEVICE_FIRST_SEED and DEVICE_SEED_COUNT select other histories.

const assert = require('node:assert/strict');
const { test } = require('node:test');
const { hasChromium, runInBrowser } = require('./browser');
const { createDatabase } = require('./client');
const { createBackupActions } = require('./device-fixtures');

async function testHistories(context, stepKinds) {
  const database = await createDatabase(context, process.env.COUCH_URL, '?partitioned=true&q=1');
  await database.fetchJson('PUT', '/_design/rules', { validate_doc_update: 'function (doc) { if (doc.isInvalid) throw { forbidden: "invalid" }; }' });
  const actions = await createBackupActions(context, database);
  const settings = { databasePath: `/${database.name}`, firstSeed: Number(process.env.DEVICE_FIRST_SEED ?? 1), seedCount: Number(process.env.DEVICE_SEED_COUNT ?? 8), ...stepKinds };

  const violations = await runInBrowser(context, database, (argument) => require('./device-model/history').runHistories(argument), settings, undefined, { moduleNames: ['./device-model/history'], actions });

  assert.ok(violations.length === 0, violations.join('\n'));
}

const OPTIONS = { timeout: 600000, skip: !hasChromium && 'chromium is not installed' };

test('devices: random histories lose no valid edit, and neither keep nor return a purged record', OPTIONS, (context) => testHistories(context, {}));
test('devices: the same holds with reverted and stale edits, repeated creations, failed uploads and changed views', OPTIONS, (context) => testHistories(context, { hasCompoundSteps: true }));
test('devices: the same holds with checks that overlap a pull, and with edits of attachments', OPTIONS, (context) => testHistories(context, { hasOverlaps: true }));
