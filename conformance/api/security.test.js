'use strict';

// Sessions and rights.

const assert = require('node:assert/strict');
const {
  adminName, adminPassword, assertError, createUser, defineTest, generateName, insertDocuments, sendRequest,
  waitUntil,
} = require('./fixtures');

defineTest('session: JSON and form logins return a cookie that authenticates', async ({ path }) => {
  const credentials = { name: adminName, password: adminPassword };
  const formOptions = { body: new URLSearchParams(credentials).toString(), headers: { 'content-type': 'application/x-www-form-urlencoded' } };
  for (const options of [{ json: credentials }, formOptions]) {
    const login = await sendRequest('POST', '/_session', { ...options, authorization: null });
    assert.deepEqual([login.status, login.json.ok], [200, true]);
    const cookie = login.headers['set-cookie'][0].split(';')[0];
    assert.match(cookie, /^AuthSession=./);
    const cookieOptions = { headers: { cookie }, authorization: null };
    assert.deepEqual((await sendRequest('GET', '/_session', cookieOptions)).json.userCtx, { name: adminName, roles: ['_admin'] });
    assert.equal((await sendRequest('GET', path, cookieOptions)).status, 200);
  }
});

defineTest('session: an unknown user returns 401 and logout clears the cookie', async () => {
  const json = { name: generateName(), password: 'invalid' };
  assertError(await sendRequest('POST', '/_session', { json, authorization: null }), 401, 'unauthorized');
  assert.match((await sendRequest('DELETE', '/_session')).headers['set-cookie'][0], /^AuthSession=;/);
});

defineTest('security: a new database rejects anonymous requests', async ({ path }) => {
  assertError(await sendRequest('GET', `${path}/_all_docs`, { authorization: null }), 401, 'unauthorized');
  assertError(await sendRequest('PUT', `${path}/a`, { json: {}, authorization: null }), 401, 'unauthorized');
});

defineTest('security: the _security object round-trips', async ({ path }) => {
  const json = { admins: { names: ['a'], roles: [] }, members: { names: [], roles: ['clinic'] } };
  assert.deepEqual((await sendRequest('PUT', `${path}/_security`, { json })).json, { ok: true });
  await waitUntil(async () => assert.deepEqual((await sendRequest('GET', `${path}/_security`)).json, json));
});

defineTest('security: a member writes documents but not design documents; a non-member gets 403', async ({ path, deferCleanup }) => {
  const { name, authorization } = await createUser(deferCleanup);
  await waitUntil(async () => assertError(await sendRequest('GET', path, { authorization }), 403, 'forbidden'));
  await sendRequest('PUT', `${path}/_security`, { json: { members: { names: [name] } } });
  await waitUntil(async () => assert.equal((await sendRequest('GET', path, { authorization })).status, 200));
  assert.equal((await sendRequest('PUT', `${path}/a`, { json: {}, authorization })).status, 201);
  assertError(await sendRequest('PUT', `${path}/_design/app`, { json: {}, authorization }), 403, 'forbidden');
});

defineTest('security: a member cannot purge', async ({ db, path, deferCleanup }) => {
  const { name, authorization } = await createUser(deferCleanup);
  const revs = await insertDocuments(db, ['a']);
  await sendRequest('PUT', `${path}/_security`, { json: { members: { names: [name] } } });
  await waitUntil(async () => assert.equal((await sendRequest('GET', path, { authorization })).status, 200));
  assertError(await sendRequest('POST', `${path}/_purge`, { json: { a: [revs.a] }, authorization }), 401, 'unauthorized');
  assert.equal((await db.get('a'))._rev, revs.a);
});
