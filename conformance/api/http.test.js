'use strict';

// Invalid requests, and forms of HTTP.

const assert = require('node:assert/strict');
const crypto = require('node:crypto');
const zlib = require('node:zlib');
const {
  MISSING_ERROR, assertError, defineTest, sendRequest,
} = require('./fixtures');

defineTest('errors: an unknown document and an unknown database have distinct 404 reasons', async ({ db, path }) => {
  await assert.rejects(db.get('absent'), { statusCode: 404, ...MISSING_ERROR });
  const response = await sendRequest('GET', `${path}_absent/a`);
  assert.deepEqual([response.status, response.json], [404, { error: 'not_found', reason: 'Database does not exist.' }]);
});

defineTest('errors: invalid JSON, a non-object body or an invalid revision returns 400', async ({ path }) => {
  for (const body of ['{"a":', '[]', '{"_rev":"invalid"}', Buffer.from('{"a":"\xff"}', 'latin1')]) {
    assertError(await sendRequest('PUT', `${path}/a`, { body }), 400, 'bad_request');
  }
});

defineTest('errors: a reserved member or an invalid query parameter returns 400', async ({ path }) => {
  assertError(await sendRequest('PUT', `${path}/a`, { json: { _reserved: 1 } }), 400, 'doc_validation');
  assertError(await sendRequest('GET', `${path}/_all_docs?limit=x`), 400, 'query_parse_error');
});

defineTest('errors: an unsupported method returns 405 and content type returns 415', async ({ path }) => {
  assertError(await sendRequest('GET', `${path}/_bulk_docs`), 405, 'method_not_allowed');
  const options = { body: '{"docs":[]}', headers: { 'content-type': 'text/plain' } };
  assertError(await sendRequest('POST', `${path}/_bulk_docs`, options), 415, 'bad_content_type');
});

defineTest('http: a gzip request body is decoded', async ({ db, path }) => {
  const body = zlib.gzipSync(JSON.stringify({ docs: [{ _id: 'a', value: '患者' }] }));
  assert.equal((await sendRequest('POST', `${path}/_bulk_docs`, { body, headers: { 'content-encoding': 'gzip' } })).status, 201);
  assert.equal((await db.get('a')).value, '患者');
});

defineTest('http: a chunked request body can split a UTF-8 sequence', async ({ db, path }) => {
  const chunks = [...Buffer.from('{"value":"患者"}')].map((byte) => Buffer.of(byte));
  assert.equal((await sendRequest('PUT', `${path}/a`, { chunks })).status, 201);
  assert.equal((await db.get('a')).value, '患者');
});

defineTest('http: a chunked attachment upload is stored', async ({ db, path }) => {
  const chunks = [crypto.randomBytes(5000), crypto.randomBytes(1), crypto.randomBytes(9000)];
  assert.equal((await sendRequest('PUT', `${path}/a/scan`, { chunks, headers: { 'content-type': 'image/png' } })).status, 201);
  assert.deepEqual(await db.attachment.get('a', 'scan'), Buffer.concat(chunks));
});
