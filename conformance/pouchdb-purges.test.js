'use strict';

// The purge helper of PouchDB with attachments, views, orders and unsent documents, in Chromium.

const assert = require('node:assert/strict');
const { hasChromium, runInBrowser } = require('./browser');
const { createLeaf, createRevision } = require('./client');
const { defineTest, saveOrder } = require('./device-fixtures');

/* global PouchDB, followPouchDbPurges */
async function runDevice({ databasePath, source, argument }) {
  require('pouchdb/dist/pouchdb.find.min.js');
  const url = `${location.origin}${databasePath}/_partition/c1`;
  const device = new PouchDB('clinic', { adapter: 'indexeddb' });
  const page = { url, device, deniedIds: new Set(), failingPath: undefined };
  const sendRequest = (requestUrl, init) => (requestUrl.includes(page.failingPath) ? Promise.reject(new TypeError('the device is offline')) : fetch(requestUrl, init));
  const follower = followPouchDbPurges(device, { url, fetch: sendRequest, deviceName: 'tablet', onDenied: ({ id }) => page.deniedIds.add(id) });
  follower.cancel();
  return eval(source)(Object.assign(page, {
    sendRequest,
    changeServer: () => fetch('/actions/changeServer'),
    editDocument: async (id, fields) => device.put({ ...await device.get(id), ...fields }),
    listNotes: async () => (await device.allDocs({ include_docs: true })).rows.flatMap(({ doc }) => doc.note ?? []),
    readStoredText: () => require('./device-model/stored-text').readStoredText('clinic'),
    /** Returns whether the check was confirmed. */
    async runCheck() {
      await follower.checkPurges();
      const [{ started_at: startedAt, confirmed_at: confirmedAt }] = (await (await fetch(`${url}/_devices`)).json()).devices;
      return startedAt === confirmedAt;
    },
  }), argument);
}

/** Stores `docs`, and passes `runTest` a function that runs a device in the browser. */
function defineBrowserTest(name, docs, runTest) {
  defineTest(name, async ({ context, database, clinic }) => {
    await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs });
    const runPage = (changeServer, pageFunction, argument) => runInBrowser(context, database, runDevice, { databasePath: `/${database.name}`, source: String(pageFunction), argument }, undefined,
      { moduleNames: ['./device-model/stored-text', 'pouchdb/dist/pouchdb.find.min.js'], actions: { changeServer } });
    await runTest({ runPage, database, clinic, purge: (revsById) => () => database.fetchJson('POST', '/_purge', revsById) });
  }, { skip: !hasChromium && 'chromium is not installed' });
}

const withScan = (text) => ({ _attachments: { scan: { content_type: 'text/plain', data: btoa(text) } } });

defineBrowserTest('PouchDB keeps and uploads the attachments of the remaining leaves', [createLeaf('c1:1', 'a', withScan('shared'))], async ({ runPage, clinic, purge }) => {
  const changes = [
    () => clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('c1:1', 'dca', withScan('shared')), createLeaf('c1:1', 'ba', withScan('other'))] }),
    purge({ 'c1:1': [createRevision(3, 'd')] }),
  ];

  const { rev, scans } = await runPage(() => changes.shift()(), async (page) => {
    await page.device.replicate.from(page.url);
    const edit = await page.editDocument('c1:1', { note: 'valid' });
    await page.changeServer();
    await page.device.replicate.from(page.url);
    await page.changeServer();
    await page.runCheck();
    await page.device.replicate.to(page.url);
    const readScan = async (leafRev) => (await page.device.getAttachment('c1:1', 'scan', { rev: leafRev })).text();
    return { rev: edit.rev, scans: [await readScan(edit.rev), await readScan(`2-${'b'.repeat(32)}`)] };
  });

  assert.deepEqual(scans, ['shared', 'other']);
  assert.equal(await (await clinic.openRequest('GET', `/c1:1/scan?rev=${rev}`)).text(), 'shared');
});

defineBrowserTest('PouchDB keeps a document that it created under a purged id, and removes one that it uploaded', [createLeaf('c1:reused', 'a')], async ({ runPage, purge }) => {
  const changes = [purge({ 'c1:reused': '*' }), purge({ 'c1:uploaded': '*' })];

  const result = await runPage(() => changes.shift()(), async (page) => {
    await page.changeServer();
    await page.device.bulkDocs([{ _id: 'c1:reused', note: 'valid' }, { _id: 'c1:uploaded', note: 'secret' }]);
    await page.device.replicate.to(page.url);
    await page.changeServer();
    const confirmations = [await page.runCheck()];
    const notes = await page.listNotes();
    await page.device.remove(await page.device.get('c1:reused'));
    confirmations.push(await page.runCheck());
    return { confirmations, notes, deniedIds: [...page.deniedIds] };
  });

  assert.deepEqual(result, { confirmations: [false, true], notes: ['valid'], deniedIds: ['c1:reused'] });
});

defineBrowserTest('PouchDB removes the revisions that an order erased, and reports its edit of one', ['stale', 'edited', 'pulled'].map((name) => createLeaf(`c1:${name}`, 'a', { note: 'secret' })), async ({ runPage, clinic }) => {
  async function correctAndErase() {
    await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: ['stale', 'edited', 'pulled'].map((name) => createLeaf(`c1:${name}`, 'ba', { note: 'corrected' })) });
    await saveOrder(clinic, undefined, { selector: { note: 'secret' } });
  }

  const { storedText, ...result } = await runPage(correctAndErase, async (page) => {
    await page.device.replicate.from(page.url);
    const { rev } = await page.editDocument('c1:edited', { visitCount: 1 });
    await page.changeServer();
    await page.device.replicate.from(page.url, { doc_ids: ['c1:pulled'] });
    const confirmations = [await page.runCheck()];
    await page.device.remove('c1:edited', rev);
    confirmations.push(await page.runCheck());
    return { confirmations, notes: await page.listNotes(), deniedIds: [...page.deniedIds], storedText: await page.readStoredText() };
  });

  assert.deepEqual(result, { confirmations: [false, true], notes: ['corrected', 'corrected'], deniedIds: ['c1:edited'] });
  assert.doesNotMatch(storedText, /secret/);
});

defineBrowserTest('PouchDB keeps a document that it created over a purged tombstone', [createLeaf('c1:1', 'ba', { _deleted: true })], async ({ runPage, purge }) => {
  const result = await runPage(purge({ 'c1:1': '*' }), async (page) => {
    await page.device.replicate.from(page.url);
    await page.device.put({ _id: 'c1:1', note: 'valid' });
    await page.changeServer();
    await page.device.replicate.to(page.url);
    return [await page.runCheck(), await page.listNotes(), [...page.deniedIds]];
  });

  assert.deepEqual(result, [false, ['valid'], ['c1:1']]);
});

const VIEW_DOCS = [createLeaf('c1:secret', 'a', { note: 'secret 1' }), createLeaf('c1:2', 'ca', { note: 'secret 2' }), createLeaf('c1:2', 'ba', { note: 'valid' })];

defineBrowserTest('PouchDB retains no purged id or key in its views and its log of purges', VIEW_DOCS, async ({ runPage, purge }) => {
  const { storedText, keys, rowCount } = await runPage(purge({ 'c1:secret': '*', 'c1:2': [createRevision(2, 'c')] }), async (page) => {
    await page.device.replicate.from(page.url);
    await page.device.bulkDocs([{ _id: '_design/notes', views: { all: { map: 'function (doc) { emit(doc.note); }' } } }, { _id: 'c1:secret-logged', note: 'secret 3' }]);
    await page.device.query('notes/all');
    await page.device.purge('c1:secret-logged', (await page.device.get('c1:secret-logged'))._rev);
    await page.changeServer();
    await page.runCheck();
    const text = await page.readStoredText();
    const view = await page.device.query('notes/all');
    return { storedText: text, keys: view.rows.map(({ key }) => key), rowCount: view.total_rows };
  });

  assert.doesNotMatch(storedText, /secret/);
  assert.deepEqual([keys, rowCount], [['valid'], 1]);
});

defineBrowserTest('PouchDB purges a view whose update has read the document', VIEW_DOCS, async ({ runPage, purge }) => {
  const keys = await runPage(purge({ 'c1:secret': '*', 'c1:2': [createRevision(2, 'c')] }), async (page) => {
    await page.device.replicate.from(page.url);
    await page.device.put({ _id: '_design/notes', views: { all: { map: 'function (doc) { emit(doc.note); }' } } });
    const { changes } = page.device;
    const check = new Promise((resolve) => {
      page.device.changes = async (options) => {
        page.device.changes = changes;
        const response = await page.device.changes(options);
        await page.changeServer();
        resolve(page.runCheck());
        while ((await page.listNotes()).length > 1 || (await page.listNotes())[0] !== 'valid');
        return response;
      };
    });
    await Promise.all([page.device.query('notes/all'), check]);
    return (await page.device.query('notes/all')).rows.map(({ key }) => key);
  });

  assert.deepEqual(keys, ['valid']);
});

defineBrowserTest('PouchDB checks in two tabs at once, and answers a push for a removed revision', VIEW_DOCS, async ({ runPage, purge }) => {
  const result = await runPage(purge({ 'c1:secret': '*', 'c1:2': [createRevision(2, 'c')] }), async (page) => {
    await page.device.replicate.from(page.url);
    const docs = (await page.device.allDocs()).rows.map(({ id, value }) => ({ id, rev: value.rev }));
    await page.changeServer();
    const otherFollower = followPouchDbPurges(new PouchDB('clinic', { adapter: 'indexeddb' }), { url: page.url, deviceName: 'tablet' });
    otherFollower.cancel();
    await Promise.all([otherFollower.checkPurges(), page.runCheck()]);
    return (await page.device.bulkGet({ docs, revs: true, latest: true })).results.map((each) => Object.keys(each.docs[0]));
  });

  assert.deepEqual(result, [['missing'], ['missing']]);
});

defineBrowserTest("the browser's cache retains no attachment", [createLeaf('c1:1', 'a', withScan('secret'))], async ({ runPage }) => {
  const isCached = await runPage(undefined, async ({ url }) => {
    await (await fetch(`${url}/c1:1/scan`)).text();
    return fetch(`${url}/c1:1/scan`, { cache: 'only-if-cached', mode: 'same-origin' }).then(({ ok }) => ok, () => false);
  });

  assert.equal(isCached, false);
});

defineBrowserTest("PouchDB fetches the server's leaf after an interrupted removal", [createLeaf('c1:1', 'a', { note: 'valid' })], async ({ runPage, purge }) => {
  const result = await runPage(purge({ 'c1:1': [createRevision(2, 'b')] }), async (page) => {
    await page.device.replicate.from(page.url);
    await page.device.bulkDocs([{ _id: 'c1:1', note: 'secret', _revisions: { start: 2, ids: ['b'.repeat(32), 'a'.repeat(32)] } }], { new_edits: false });
    await page.changeServer();
    page.failingPath = '_bulk_get';
    const failure = await page.runCheck().catch((error) => error.message);
    const interruptedNotes = await page.listNotes();
    page.failingPath = undefined;
    return [failure, interruptedNotes, await page.runCheck(), await page.listNotes()];
  });

  assert.deepEqual(result, ['the device is offline', [], true, ['valid']]);
});

for (const failure of ['a refused', 'a failed']) {
  defineBrowserTest(`PouchDB keeps a creation over a purged tombstone after ${failure} push`, [createLeaf('c1:1', 'ba', { _deleted: true })], async ({ runPage, database, purge }) => {
    await database.fetchJson('PUT', '/_design/rules', { validate_doc_update: 'function (doc) { if (doc.note) throw { forbidden: "no" }; }' });

    const result = await runPage(purge({ 'c1:1': '*' }), async (page, isOffline) => {
      await page.device.replicate.from(page.url);
      await page.device.put({ _id: 'c1:1', note: 'valid' });
      page.failingPath = isOffline ? '_bulk_docs' : undefined;
      await page.device.replicate.to(new PouchDB(page.url, { skip_setup: true, fetch: page.sendRequest })).catch(() => {});
      await page.changeServer();
      return [await page.runCheck(), await page.listNotes(), [...page.deniedIds]];
    }, failure === 'a failed');

    assert.deepEqual(result, [false, ['valid'], ['c1:1']]);
  });
}

defineBrowserTest('PouchDB removes an uploaded creation whose id has an earlier purge', [createLeaf('c1:1', 'a')], async ({ runPage, clinic, purge }) => {
  await purge({ 'c1:1': '*' })();
  await clinic.fetchJson('DELETE', `/c1:1?rev=${(await clinic.fetchJson('PUT', '/c1:1', {})).rev}`);

  const result = await runPage(purge({ 'c1:1': '*' }), async (page) => {
    await page.device.replicate.from(page.url);
    await page.device.put({ _id: 'c1:1', note: 'secret' });
    await page.device.sync(page.url);
    await page.changeServer();
    return [await page.runCheck(), await page.listNotes(), [...page.deniedIds]];
  });

  assert.deepEqual(result, [true, [], []]);
});

defineBrowserTest('PouchDB keeps a creation under a purged id after a crash at its write', [createLeaf('c1:1', 'a')], async ({ runPage, purge }) => {
  const result = await runPage(purge({ 'c1:1': '*' }), async (page) => {
    await page.changeServer();
    const crashedDevice = new PouchDB('clinic', { adapter: 'indexeddb' });
    const writeDocs = crashedDevice._bulkDocs;
    await new Promise((resolve) => {
      crashedDevice._bulkDocs = (request, options) => writeDocs.call(crashedDevice, request, options, resolve);
      followPouchDbPurges(crashedDevice, { url: page.url }).cancel();
      crashedDevice.put({ _id: 'c1:1', note: 'valid' });
    });
    return [await page.runCheck(), await page.listNotes(), [...page.deniedIds]];
  });

  assert.deepEqual(result, [false, ['valid'], ['c1:1']]);
});

defineBrowserTest('PouchDB retains no erased revision in a former view or a partial index', [createLeaf('c1:1', 'a', { note: 'secret' }), createLeaf('c1:2', 'a', { note: 'valid' })], async ({ runPage, clinic }) => {
  async function correctAndErase() {
    await clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('c1:1', 'ba', { note: 'corrected' })] });
    await saveOrder(clinic, undefined, { selector: { note: 'secret' } });
  }

  const { storedText, ...result } = await runPage(correctAndErase, async (page) => {
    const defineView = (key) => ({ views: { all: { map: `function (doc) { emit(${key}); }` } } });
    await page.device.replicate.from(page.url);
    await page.device.put({ _id: '_design/notes', ...defineView('doc.note') });
    await page.device.query('notes/all');
    await page.device.createIndex({ index: { fields: ['note'], ddoc: 'partial', partial_filter_selector: { note: { $ne: 'draft' } } } });
    const findNotes = async () => (await page.device.find({ selector: { note: { $gt: '' } }, use_index: 'partial' })).docs.map(({ note }) => note);
    await findNotes();
    await page.editDocument('_design/notes', defineView('[doc.note]'));
    await page.changeServer();
    await page.device.replicate.from(page.url);
    const [isConfirmed, text] = [await page.runCheck(), await page.readStoredText()];
    await page.editDocument('_design/notes', defineView('doc.note'));
    return { isConfirmed, storedText: text, keys: (await page.device.query('notes/all')).rows.map(({ key }) => key), notes: await findNotes() };
  });

  assert.doesNotMatch(storedText, /secret/);
  assert.deepEqual(result, { isConfirmed: true, keys: ['corrected', 'valid'], notes: ['corrected', 'valid'] });
});

defineBrowserTest("PouchDB's indexes have the remaining winner", [createLeaf('c1:1', 'a', { isUrgent: true, '1st_visit': { ward: null, isDone: false } }), createLeaf('c1:1', 'b')], async ({ runPage, purge }) => {
  const counts = await runPage(purge({ 'c1:1': [createRevision(1, 'b')] }), async (page) => {
    const selectors = [{ isUrgent: true }, { '1st_visit.isDone': false }, { '1st_visit.ward': null }];
    for (const selector of selectors) await page.device.createIndex({ index: { fields: Object.keys(selector) } });
    await page.device.replicate.from(page.url);
    await page.changeServer();
    await page.runCheck();
    return Promise.all(selectors.map(async (selector) => (await page.device.find({ selector })).docs.length));
  });

  assert.deepEqual(counts, [1, 1, 1]);
});

defineBrowserTest("PouchDB pulls a conflict with its own attachment, and not the winner's", [createLeaf('c1:1', 'a')], async ({ runPage, clinic }) => {
  const addLeaves = () => clinic.fetchJson('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('c1:1', 'ca', withScan('winner')), createLeaf('c1:1', 'ba', withScan('conflict'))] });

  const scans = await runPage(addLeaves, async (page) => {
    await page.device.replicate.from(page.url);
    await page.changeServer();
    await page.device.replicate.from(page.url);
    return Promise.all(['c', 'b'].map(async (digit) => (await page.device.getAttachment('c1:1', 'scan', { rev: `2-${digit.repeat(32)}` })).text()));
  });

  assert.deepEqual(scans, ['winner', 'conflict']);
});

defineBrowserTest('PouchDB purges a hash in upper case, beside an id and a generation that the server rejects', [createLeaf('c1:1', 'a')], async ({ runPage, purge }) => {
  const result = await runPage(purge({ 'c1:1': '*' }), async (page) => {
    const docs = [{ _id: 'c1:1', _rev: `1-${'A'.repeat(32)}`, note: 'secret' }, { _id: 'c1:2', _rev: `${10 ** 10}-${'a'.repeat(32)}`, note: 'valid' }];
    await page.device.bulkDocs(docs, { new_edits: false });
    await page.device.put({ _id: `c1:${'x'.repeat(70000)}`, note: 'valid' });
    await page.changeServer();
    return [await page.runCheck(), await page.listNotes()];
  });

  assert.deepEqual(result, [true, ['valid', 'valid']]);
});

defineBrowserTest('PouchDB retains no purged id in the view that a check has rebuilt', VIEW_DOCS, async ({ runPage, purge }) => {
  const storedText = await runPage(purge({ 'c1:secret': '*' }), async (page) => {
    await page.device.replicate.from(page.url, { doc_ids: ['c1:secret'] });
    await page.device.put({ _id: '_design/notes', views: { all: { map: 'function (doc) { emit(doc.note); }' } } });
    await page.device.query('notes/all');
    await page.editDocument('_design/notes', { views: { all: { map: 'function (doc) { emit([doc.note]); }' } } });
    await page.changeServer();
    await page.runCheck();
    return page.readStoredText();
  });

  assert.doesNotMatch(storedText, /secret/);
});
