'use strict';

// Replication with PouchDB.

const assert = require('node:assert/strict');
const crypto = require('node:crypto');
const {
  BACKGROUND_TASK_TIMEOUT_MS, defineTest, getIds, insertDocuments, openPouchDatabases, purgeRevisions,
  waitForChanges, waitUntil,
} = require('./fixtures');

defineTest('sync: two-way sync transfers documents, attachments and deletions', async (fixture) => {
  const { local, remote } = openPouchDatabases(fixture);
  const data = crypto.randomBytes(2000);
  const revs = await insertDocuments(fixture.db, Array.from({ length: 150 }, (_, index) => `remote/${index}`));
  await fixture.db.attachment.insert('remote/0', 'scan', data, 'image/png', { rev: revs['remote/0'] });
  await local.bulkDocs(Array.from({ length: 150 }, (_, index) => ({ _id: `local+é${index}` })));
  await local.put({ _id: 'scanned', _attachments: { scan: { content_type: 'image/png', data } } });
  await local.sync(remote);
  await local.remove(await local.get('remote/1'));
  await remote.remove(await remote.get('local+é1'));
  await waitUntil(async () => {
    await local.sync(remote);
    const { rows } = await local.allDocs();
    assert.equal(rows.length, 299);
    assert.deepEqual((await remote.allDocs()).rows, rows);
  });
  assert.ok(data.equals(await local.getAttachment('remote/0', 'scan')), 'the pulled attachment differs from the source');
  assert.ok(data.equals(await remote.getAttachment('scanned', 'scan')), 'the pushed attachment differs from the source');
});

defineTest('sync: concurrent edits converge on the same winner and conflict', async (fixture) => {
  const { local, remote } = openPouchDatabases(fixture);
  const { rev } = await local.put({ _id: 'a' });
  await local.sync(remote);
  await local.put({ _id: 'a', _rev: rev, source: 'local' });
  await remote.put({ _id: 'a', _rev: rev, source: 'remote' });
  await waitUntil(async () => {
    await local.sync(remote);
    const document = await local.get('a', { conflicts: true });
    assert.equal(document._conflicts?.length, 1);
    assert.deepEqual(await remote.get('a', { conflicts: true }), document);
  });
});

defineTest('sync: a second push resumes from its checkpoint', async (fixture) => {
  const { local, remote } = openPouchDatabases(fixture);
  await local.bulkDocs([{ _id: 'a' }, { _id: 'b' }]);
  assert.equal((await local.replicate.to(remote)).docs_written, 2);
  await local.put({ _id: 'c' });
  const checkedIds = [];
  const getRevsDiff = remote.revsDiff.bind(remote);
  remote.revsDiff = (revisionsById, ...otherArguments) => {
    checkedIds.push(...Object.keys(revisionsById));
    return getRevsDiff(revisionsById, ...otherArguments);
  };
  assert.equal((await local.replicate.to(remote)).docs_written, 1);
  assert.deepEqual(checkedIds, ['c']);
});

defineTest('sync: live sync propagates writes in both directions', async (fixture) => {
  const { local, remote } = openPouchDatabases(fixture);
  const liveSync = local.sync(remote, { live: true });
  fixture.deferCleanup(() => {
    liveSync.cancel();
    return liveSync;
  });
  await local.put({ _id: 'local' });
  await fixture.db.insert({ _id: 'remote' });
  await waitUntil(() => fixture.db.get('local'), BACKGROUND_TASK_TIMEOUT_MS);
  await waitUntil(() => local.get('remote'), BACKGROUND_TASK_TIMEOUT_MS);
});

defineTest('sync: a new replica does not receive a purged document', async (fixture) => {
  const { local, remote } = openPouchDatabases(fixture);
  const revs = await insertDocuments(fixture.db, ['a', 'b']);
  await purgeRevisions(fixture.path, { a: [revs.a] });
  await waitForChanges(fixture.path, '', ['b']);
  await local.replicate.from(remote);
  assert.deepEqual(getIds((await local.allDocs()).rows), ['b']);
});
