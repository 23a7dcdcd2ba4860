'use strict';

// Standing erasure orders, and devices that still hold the erased records.

const assert = require('node:assert/strict');
const { test } = require('node:test');
const PouchDB = require('pouchdb').plugin(require('pouchdb-adapter-memory'));
const { createDatabase, getSortedIds } = require('./client');

/** The device has pulled the document `visit` of patient p1. */
function defineTest(name, runTest) {
  test(`replication: ${name}`, { timeout: 120000 }, async (context) => {
    const database = await createDatabase(context, process.env.COUCH_URL);
    const device = new PouchDB(database.name, { adapter: 'memory' });
    context.after(() => device.destroy());
    const remote = new PouchDB(database.urlWithCredentials);
    await database.fetchJson('PUT', '/visit', { patient: 'p1' });
    await device.replicate.from(remote);
    await runTest({ database, device, remote });
  });
}

/** Returns the receipt once the order is no longer running. */
async function saveOrder(database, members) {
  const { id } = await database.fetchJson('POST', '/_erasures', { reference: 'case 18', ...members });
  for (;;) {
    const receipt = await database.fetchJson('GET', `/_erasures/${id}`);
    if (receipt.state !== 'running') {
      return receipt;
    }
  }
}

async function listChangedIds(database) {
  return getSortedIds((await database.fetchJson('GET', '/_changes')).results);
}

defineTest('a standing order refuses the offline notes, edits and tombstones of a device', async ({ database, device, remote }) => {
  await device.put({ ...await device.get('visit'), note: 'offline' });
  await device.bulkDocs([{ _id: 'note', patient: 'p1' }, { _id: 'removed', patient: 'p1', _deleted: true }, { _id: 'other', patient: 'p2' }]);
  const receipt = await saveOrder(database, { selector: { patient: 'p1' } });

  const push = await device.replicate.to(remote);

  assert.deepEqual([receipt.standing, receipt.standing_scope], [true, 'targets_and_matches']);
  assert.deepEqual([push.status, getSortedIds(push.errors)], ['complete', ['note', 'removed', 'visit']]);
  for (const error of push.errors) {
    assert.equal(error.name, 'forbidden');
    assert.match(error.message, new RegExp(receipt.id));
  }
  assert.deepEqual(await listChangedIds(database), ['other']);
});

// RxDB pushes ordinary writes, and omits the revision of a document that the server lacks.
for (const members of [{ selector: { patient: 'p1' } }, { ids: ['visit'] }]) {
  defineTest(`an order by ${Object.keys(members)} refuses a record without its revision until the release`, async ({ database, remote }) => {
    const { id } = await saveOrder(database, members);

    for (const document of [{ patient: 'p1' }, { patient: 'p1', _deleted: true }, { patient: 'changed' }]) {
      await assert.rejects(remote.put({ _id: 'visit', ...document }), { status: 403, message: new RegExp(id) });
    }
    assert.deepEqual(await listChangedIds(database), []);

    const released = await database.fetchJson('POST', `/_erasures/${id}/release`);

    assert.deepEqual([released.standing, released.released_by], [false, 'admin']);
    await remote.put({ _id: 'visit', patient: 'p1' });
    assert.deepEqual(await listChangedIds(database), ['visit']);
  });
}

defineTest('an order that is not standing admits new records, and no purged one', async ({ database, device, remote }) => {
  await device.put({ ...await device.get('visit'), note: 'offline' });
  const receipt = await saveOrder(database, { selector: { patient: 'p1' }, standing: false });
  await device.put({ _id: 'note', patient: 'p1' });

  const push = await device.replicate.to(remote);

  assert.deepEqual([receipt.standing, receipt.released_at], [false, receipt.saved_at]);
  assert.deepEqual(getSortedIds(push.errors), ['visit']);
  assert.deepEqual(await listChangedIds(database), ['note']);
});
