'use strict';

// Compares views and JavaScript functions with those of the real CouchDB at REFERENCE_COUCHDB_URL.

const assert = require('node:assert/strict');
const { test } = require('node:test');
const PouchDB = require('pouchdb').plugin(require('pouchdb-adapter-memory'));
const { createDatabase, createLeaf, getSortedIds } = require('./client');

const couchUrl = process.env.REFERENCE_COUCHDB_URL;

/** `runTest` gets two databases with `docs`, and a function that compares their answers. */
function defineTest(name, docs, runTest, query = '?q=4') {
  test(`views: ${name}`, { timeout: 300000, skip: !couchUrl && 'COUCHDB_COMMAND is not set' }, async (context) => {
    const databases = [await createDatabase(context, process.env.COUCH_URL, query), await createDatabase(context, couchUrl, query)];
    for (const database of databases) {
      assert.deepEqual((await database.fetchJson('POST', '/_bulk_docs', { docs })).filter((row) => row.error), []);
    }
    async function compareAnswers(method, path, body, normalize = (json) => json) {
      const answers = await Promise.all(databases.map((database) => database.sendRequest(method, path, body)));
      const [actual, expected] = answers.map(({ status, json }) => ({ path, body, status, json: json.error ?? normalize(json) }));
      assert.deepEqual(actual, expected);
      return answers[0].json;
    }
    await runTest({ compareAnswers, databases, context });
  });
}

function formatQuery(parameters) {
  return new URLSearchParams(Object.entries(parameters).map(([name, value]) => [name, /keys?$/.test(name) ? JSON.stringify(value) : value]));
}

const KEYS = [null, false, true, -2.5, -1, 0, 1, 2.5, 1e21, '', ' ', '_', 'a', 'A', 'aa', 'é', 'b', 'Ж', '山', '😀', [], [null], [-1, 2], [1],
  ['a'], ['a', 1], ['a', [1]], ['a', {}], ['b'], [[]], {}, { a: 1 }, { a: 2 }, { b: 1, a: 1 }];

defineTest('collation, ranges and paging', [
  ...[...KEYS, ...KEYS].map((key, index) => ({ _id: `d${100 + index}`, key })),
  { _id: '_design/app', views: { keys: { map: 'function (doc) { emit(doc.key, doc._id); }', reduce: '_count' } } },
], async ({ compareAnswers }) => {
  const compareQuery = (parameters, normalize) => compareAnswers('GET', `/_design/app/_view/keys?${formatQuery(parameters)}`, undefined, normalize);
  assert.equal((await compareQuery({ reduce: false })).rows.length, 2 * KEYS.length);
  for (const descending of [false, true]) {
    for (const key of KEYS) {
      await compareQuery({ reduce: false, descending, key });
      await compareQuery({ reduce: false, descending, startkey: key, limit: 3, skip: 1 });
      await compareQuery({ reduce: false, descending, endkey: key, inclusive_end: false });
      await compareQuery({ descending, start_key: key, group_level: 1, limit: 4 });
    }
    for (const grouping of [{}, { group: true }, { group_level: 0 }, { group_level: 2, skip: 5 }, { group_level: 9 }, { key: 'absent' }, { limit: 0 }]) {
      await compareQuery({ descending, ...grouping });
    }
    await compareQuery({ reduce: false, descending, startkey: 'a', startkey_docid: 'd120', limit: 2 });
    await compareQuery({ reduce: false, descending, key: 'a', endkey_docid: 'd112' });
    await compareQuery({ reduce: false, descending, endkey: 'a', endkey_docid: 'd112', inclusive_end: false });
  }
  const keys = ['b', null, 'absent', ['a', 1]];
  await compareQuery({ reduce: false, keys }, (json) => json.rows);
  await compareQuery({ reduce: false, keys: [] }, (json) => json.rows);
  await compareAnswers('POST', '/_design/app/_view/keys?group=true', { keys });
  await compareAnswers('POST', '/_design/app/_view/keys?group=true&descending=true', { keys });
  for (const descending of [false, true]) {
    await compareQuery({ reduce: false, descending, keys, startkey_docid: 'd120' }, (json) => json.rows);
    await compareQuery({ reduce: false, descending, keys, endkey_docid: 'd120' }, (json) => json.rows);
    await compareQuery({ reduce: false, descending, key: 'a', startkey_docid: 'd150', endkey_docid: 'd100' }, (json) => json.rows);
    await compareQuery({ reduce: false, descending, startkey: 'a', endkey: 'a', startkey_docid: 'd150', endkey_docid: 'd100' }, (json) => json.rows);
  }
  await compareAnswers('POST', '/_design/app/_view/keys', { key: null, reduce: false });
  await compareAnswers('POST', '/_design/app/_view/keys/queries', { queries: [{ reduce: false, limit: 2 }, {}, { group: true, startkey: {} }] });
  await compareAnswers('POST', '/_design/app/_view/keys/queries', { queries: [] });
  await compareAnswers('POST', '/_all_docs/queries', { queries: [{ keys: ['d101', 'absent'] }, { limit: 2, skip: 3 }] },
    (json) => json.results.map(({ rows }) => rows.map((row) => row.id ?? row.error)));
  for (const invalid of [{ include_docs: true }, { keys }, { reduce: false, group: true }, { startkey: 2, endkey: 1 }, { group_level: -1 }, { limit: 'x' }]) {
    await compareQuery(invalid);
  }
  await compareAnswers('GET', '/_design/app/_view/absent');
  await compareAnswers('GET', '/_design/absent/_view/keys');
  await compareAnswers('GET', '/_design/absent/_info');
  await compareAnswers('GET', '/_design/app/_info', undefined, ({ name, view_index: index }) => [name, index.language, index.updater_running]);
  await compareAnswers('POST', '/_view_cleanup', {});
});

const REDUCED_VIEWS = {
  sum: { map: 'function (doc) { emit([doc.ward, doc.day], doc.dose); }', reduce: '_sum' },
  commented: { map: 'function (doc) { emit([doc.ward], doc.dose); }', reduce: '_sum // total' },
  arrays: { map: 'function (doc) { emit([doc.ward], doc.day % 2 ? doc.dose : [1, doc.dose]); }', reduce: '_sum' },
  objects: { map: 'function (doc) { var value = {}; value[doc.ward] = {dose: doc.dose}; emit(doc.day, value); }', reduce: '_sum' },
  statistics: { map: 'function (doc) { emit([doc.ward, doc.day], doc.dose); }', reduce: '_stats' },
  columns: { map: 'function (doc) { emit([doc.ward], [doc.day, doc.dose]); }', reduce: '_stats' },
  distinct: { map: 'function (doc) { emit([doc.ward, doc.day % 2]); }', reduce: '_approx_count_distinct' },
  custom: {
    map: 'function (doc) { emit([doc.ward, doc.day], doc.dose); emit([doc.ward, doc.day], 1); }',
    reduce: 'function (keys, values, rereduce) { return rereduce ? sum(values) : sum(keys.map(function (key) { return key[0][1] + key[1].length; })); }',
  },
};

defineTest('reducers follow updates, deletions and purges', [
  ...Array.from({ length: 900 }, (_, index) => ({ _id: `d${index}`, ward: `w${index % 3}`, day: index % 7, dose: (index % 11) / 4 - 1 })),
  { _id: '_design/app', views: REDUCED_VIEWS },
], async ({ compareAnswers, databases }) => {
  for (const round of [0, 1]) {
    for (const name of Object.keys(REDUCED_VIEWS)) {
      for (const query of ['', 'group=true', 'group_level=1&descending=true', 'startkey=["w1",3]']) {
        await compareAnswers('GET', `/_design/app/_view/${name}?${query}`);
      }
    }
    for (const database of databases) {
      const [updated, deleted, purged] = await Promise.all([1, 2, 3].map((index) => database.fetchJson('GET', `/d${index}${round}`)));
      await database.fetchJson('POST', '/_bulk_docs', { docs: [{ ...updated, dose: 99 }, { ...deleted, _deleted: true }] });
      await database.fetchJson('POST', '/_purge', { [purged._id]: [purged._rev] });
    }
  }
});

defineTest('a value that _sum cannot add fails only its group', [
  { _id: 'a', ward: 1, dose: 2 }, { _id: 'b', ward: 1, dose: 3 }, { _id: 'c', ward: 2 }, { _id: 'd', ward: 2, dose: 5 }, { _id: 'e', ward: 3, dose: 'x' },
  { _id: '_design/app', views: { sum: { map: 'function (doc) { emit(doc.ward, doc.dose); }', reduce: '_sum' } } },
], async ({ compareAnswers }) => {
  for (const query of ['', 'group=true', 'key=1', 'key=2']) {
    await compareAnswers('GET', `/_design/app/_view/sum?${query}`, undefined, (json) => json.rows.map(({ key, value }) => [key, value.error ?? value]));
  }
}, '?q=1');

const MAP_FUNCTIONS = {
  modern: 'function (doc) { for (const tag of doc.tags) { const upper = `${tag}`.toUpperCase(); emit(upper, Math.max(...doc.tags.map((each) => each.length))); } }',
  statements: '// A comment.\nfunction double(value) { return 2 * value; }\nfunction (doc) { for (i = 0; i < 2; i++) emit(doc._id, double(i)); };',
  arrow: 'function getId(doc) { return doc._id; }\nconst COUNT = 5; (doc) => emit(getId(doc), COUNT);',
  parenthesized: 'function getId(doc) { return doc._id; }\n(function (doc) { emit(getId(doc)); });',
  named: 'function map(doc) { emit(getId(doc)); } function getId(doc) { return doc._id; } map;',
  sums: 'function (doc) { emit(doc._id, [sum(doc.absent), sum(null), sum({a: 1, b: 2}), sum(doc.tags)]); }',
  nullLinks: 'function (doc) { emit(doc._id, {_id: doc.link ? 4711 : null}); }',
  throwing: 'function (doc) { emit(doc._id); log(doc); if (!isArray(doc.tags)) throw new Error("no tags"); }',
  modules: 'function (doc) { emit(require("views/lib/names").format(doc)); }',
  values: 'function (doc) { emit([doc._id, undefined, NaN], {date: new Date(0), text: toJSON(doc.tags), conflicts: doc._conflicts}); }',
  links: 'function (doc) { if (doc.link) emit(doc._id, {_id: doc.link}); else emit(doc._id, Object.keys(doc._attachments || {})); }',
};

defineTest('map functions see what they see in CouchDB', [
  { _id: 'a', tags: ['x', 'ÿy', 'x'] }, { _id: 'b', link: 'a' }, { _id: 'c', link: 'absent' },
  { _id: 'd', _attachments: { scan: { content_type: 'image/png', data: 'AAAA' } } },
  {
    _id: '_design/app',
    views: {
      lib: { names: 'exports.format = (doc) => require("./prefix") + doc._id;', prefix: 'module.exports = "id ";' },
      ...Object.fromEntries(Object.entries(MAP_FUNCTIONS).map(([name, map]) => [name, { map }])),
    },
  },
], async ({ compareAnswers }) => {
  await compareAnswers('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('e', 'a', {}), createLeaf('e', 'b', {})] });
  for (const name of Object.keys(MAP_FUNCTIONS)) {
    const { rows } = await compareAnswers('GET', `/_design/app/_view/${name}?include_docs=true`, undefined,
      (json) => json.rows.map((row) => ({ ...row, doc: row.doc && row.doc._id })));
    assert.notEqual(rows.length, 0);
  }
  for (const view of [{ map: 'function (doc) {' }, { map: '1' }, { map: 1 }, {}, { map: 'function () {}', reduce: '_median' }, { map: 'function () {}', reduce: '(' }]) {
    await compareAnswers('PUT', '/_design/invalid', { views: { view } });
  }
});

defineTest('partitioned and global views', [
  ...['a:1', 'a:2', 'ab:1', 'b:1'].map((id) => ({ _id: id })),
  ...[true, false].map((partitioned) => ({
    _id: `_design/${partitioned}`, options: { partitioned }, views: { ids: { map: 'function (doc) { emit(doc._id.slice(-1), 2); }', reduce: '_sum' } },
  })),
], async ({ compareAnswers }) => {
  for (const prefix of ['', '/_partition/a', '/_partition/c']) {
    for (const query of ['true/_view/ids', 'false/_view/ids', 'true/_view/ids?reduce=false&descending=true', 'false/_view/ids?group=true']) {
      await compareAnswers('GET', `${prefix}/_design/${query}`, undefined, (json) => json.rows);
    }
  }
}, '?q=1&partitioned=true');

defineTest('validate_doc_update accepts and refuses the same writes', [{ _id: 'signed', isSigned: true }], async ({ compareAnswers, databases }) => {
  await compareAnswers('PUT', '/_design/rules', {
    lib: { rules: 'exports.requireField = function (doc, name) { if (!doc[name]) throw {forbidden: name + " is missing"}; };' },
    validate_doc_update: `function (newDoc, oldDoc, userCtx, secObj) {
      if (oldDoc && oldDoc.isSigned) throw {unauthorized: [userCtx.name, userCtx.roles, secObj.admins.roles, newDoc._deleted].join()};
      require('lib/rules').requireField(newDoc, 'patient');
    }`,
  }, (json) => json.ok);
  const omitRevisions = (rows) => rows.map(({ id, error, reason }) => ({ id, error, reason }));
  for (const database of databases) {
    const { _rev } = await database.fetchJson('GET', '/signed');
    assert.deepEqual(await database.sendRequest('DELETE', `/signed?rev=${_rev}`), { status: 401, json: { error: 'unauthorized', reason: 'admin,_admin,_admin,true' } });
    await database.fetchJson('POST', '/_purge', { signed: [_rev] });
  }
  assert.equal((await compareAnswers('PUT', '/a', {})).reason, 'patient is missing');
  await compareAnswers('PUT', '/_local/a', {});
  await compareAnswers('POST', '/_bulk_docs', { docs: [{ _id: 'b' }, { _id: 'c', patient: 1 }] }, omitRevisions);
  await compareAnswers('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('d', 'a', {}), createLeaf('e', 'a', { patient: 1 })] }, omitRevisions);
  await compareAnswers('GET', '/_all_docs', undefined, (json) => getSortedIds(json.rows));
});

defineTest('validate_doc_update gets the same arguments', [], async ({ compareAnswers }) => {
  const attachments = { scan: { content_type: 'image/png', revpos: 1, data: btoa('x'.repeat(9000)) } };
  const createChild = (id, parentDigit, body) => ({
    _id: id, _rev: `2-${'c'.repeat(32)}`, _revisions: { start: 2, ids: ['c'.repeat(32), parentDigit.repeat(32)] }, ...body,
  });
  await compareAnswers('POST', '/_bulk_docs', {
    new_edits: false,
    docs: [createLeaf('a', 'a', { _deleted: true, owner: 1 }), createLeaf('a', 'b', { owner: 2 }), createLeaf('b', 'a', { _attachments: attachments })],
  });
  await compareAnswers('PUT', '/_design/rules', {
    page: 'x'.repeat(110000),
    validate_doc_update: `function describe(doc) {
      return doc && [doc._deleted, doc.owner, Object.values(doc._attachments || {}).map((each) => each.length)];
    }
    (function (newDoc, oldDoc) {
      if (newDoc.isBroken) newDoc.absent.member;
      if (!newDoc.isValid) throw {forbidden: toJSON([this._id, this.page.length, describe(newDoc), describe(oldDoc)])};
    });`,
  }, (json) => json.ok);
  const stubs = { scan: { stub: true, revpos: 1 } };
  const listReasons = (rows) => rows.map(({ id, error, reason }) => [id, error, reason]).sort();
  const rev = `1-${'a'.repeat(32)}`;
  const rows = await compareAnswers('POST', '/_bulk_docs', {
    docs: [{ _id: 'a', _rev: rev }, { _id: 'b', _rev: rev, _attachments: stubs }, { _id: 'c', _attachments: attachments }],
  }, listReasons);
  assert.equal(rows[0].reason, '["_design/rules",110000,[null,null,[]],[true,1,[]]]');
  await compareAnswers('POST', '/_bulk_docs', {
    new_edits: false, docs: [createChild('a', 'a', {}), createChild('b', 'a', { _attachments: stubs })],
  }, listReasons);
  await compareAnswers('PUT', '/a', {});
  await compareAnswers('POST', '/_bulk_docs', { docs: [{ _id: 'd', isBroken: true }, { _id: 'e', isValid: true }] }, (json) => json.map((row) => row.ok));
});

defineTest('change filters select the same rows, also in pages', [
  ...Array.from({ length: 300 }, (_, index) => ({ _id: `d${index}`, ward: `w${index % 10}` })),
  {
    _id: '_design/app',
    filters: { ward: 'function (doc, req) { return doc.ward === req.query.ward && req.userCtx.name; }' },
    views: { first: { map: 'function (doc) { if (doc.ward === "w1") emit(); }' } },
  },
], async ({ compareAnswers, databases: [database], context }) => {
  await compareAnswers('POST', '/_bulk_docs', { new_edits: false, docs: [createLeaf('e', 'a', { ward: 'moved' }), createLeaf('e', 'b', {})] });
  await compareAnswers('GET', '/_changes?filter=app/ward&ward=moved&style=all_docs', undefined, (json) => json.results.map((row) => row.changes));
  const compareIds = (query) => compareAnswers('GET', `/_changes?${query}`, undefined, (json) => getSortedIds(json.results));
  for (const query of ['filter=_view&view=app/first', 'filter=app/ward&ward=moved', 'filter=app/absent', 'filter=absent/ward', 'filter=ward']) {
    await compareIds(query);
  }
  const expectedIds = getSortedIds((await compareIds('filter=app/ward&ward=w3')).results);
  const pagedRows = [];
  for (let page = { last_seq: 0 }; page.results?.length !== 0; pagedRows.push(...page.results)) {
    page = await database.fetchJson('GET', `/_changes?filter=app/ward&ward=w3&limit=4&since=${page.last_seq}`);
    assert.equal(page.results.length, Math.min(4, expectedIds.length - pagedRows.length));
  }
  assert.deepEqual(getSortedIds(pagedRows), expectedIds);

  const device = new PouchDB(database.name, { adapter: 'memory' });
  context.after(() => device.destroy());
  await device.replicate.from(database.urlWithCredentials, { filter: 'app/ward', query_params: { ward: 'w3' }, batch_size: 7 });
  assert.deepEqual(getSortedIds((await device.allDocs()).rows), expectedIds);

  const feed = await database.openRequest('GET', '/_changes?filter=app/ward&ward=new&feed=continuous&since=now&limit=1');
  await database.fetchJson('PUT', '/rejected', { ward: 'other' });
  await database.fetchJson('PUT', '/accepted', { ward: 'new' });
  assert.deepEqual((await feed.text()).match(/"id":"\w+"/g), ['"id":"accepted"']);
});

defineTest('a generated map source has the same rows', [{ _id: 'a', code: 7 }], async ({ compareAnswers, databases }) => {
  const helper = 'function getCode(doc) { return doc.code; }';
  const body = '{ emit(read(doc)); }';
  const forms = [
    `(function (doc) ${body})`, `(doc) => ${body}`, `if (true) { (function (doc) ${body}) }`, `var api = { map: function (doc) ${body} }; api.map`,
    `(function () { return function (doc) ${body}; })()`, `map = function (doc) ${body}`, `var map = function (doc) ${body}; map.bind(null)`,
  ];
  const sources = forms.flatMap((form) => [`${helper}; ${form}`, `${form}; ${helper}`].map((text) => `var read = getCode; ${text}`));
  for (const [index, map] of sources.entries()) {
    const responses = await Promise.all(databases.map((database) => database.sendRequest('PUT', `/_design/d${index}`, { views: { all: { map } } })));
    assert.deepEqual(responses.map(({ status }) => status), [201, 201], map);
    assert.equal((await compareAnswers('GET', `/_design/d${index}/_view/all`)).rows[0].key, 7, map);
  }
});

defineTest('eventsource feeds and multipart _bulk_get have the same form', [], async ({ compareAnswers, databases }) => {
  const docs = [createLeaf('a', 'a', {}), createLeaf('b', 'b', { _attachments: { scan: { content_type: 'image/png', revpos: 1, data: btoa('pixels') } } })];
  await compareAnswers('POST', '/_bulk_docs', { new_edits: false, docs });
  for (const database of databases) {
    const feed = await database.openRequest('GET', '/_changes?feed=eventsource&limit=2&timeout=0');
    assert.equal(feed.headers.get('content-type'), 'text/event-stream');
    assert.match(await feed.text(), /^(data: \{"seq":"([^"]+)",.*\}\nid: "?\2"?\n\n){2}\n*$/);

    const parts = await database.openRequest('POST', '/_bulk_get?attachments=true', { docs: [{ id: 'a' }, { id: 'b' }, { id: 'c' }] }, { accept: 'multipart/mixed' });
    const [, boundary] = parts.headers.get('content-type').match(/^multipart\/mixed; boundary="([\w-]+)"$/);
    const [, plain, related, missing, end] = (await parts.text()).split(`--${boundary}`);
    assert.match(plain, /Content-Type: application\/json\r\n(.+\r\n)*\r\n\{"_id":"a",.*\}\s*$/);
    assert.match(related, /Content-Type: multipart\/related;[^]*"follows":true[^]*\r\n\r\npixels\r\n/);
    assert.match(missing, /Content-Type: application\/json; error="true"[^]*"not_found"/);
    assert.equal(end.trim(), '--');

    const created = await database.openRequest('PUT', '/_design/a%20é', {});
    assert.equal(new URL(created.headers.get('location'), database.url).href.replace('%2F', '/'), `${database.url}/_design/a%20%C3%A9`);
  }
});
