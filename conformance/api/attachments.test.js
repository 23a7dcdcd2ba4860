'use strict';

// Attachments.

const assert = require('node:assert/strict');
const crypto = require('node:crypto');
const {
  assertError, defineTest, sendRequest,
} = require('./fixtures');

defineTest('attachments: binary PUT, GET and DELETE', async ({ db, path }) => {
  const data = crypto.randomBytes(70000);
  const { rev } = await db.attachment.insert('a', 'scan.bin', data, 'application/octet-stream');
  const response = await sendRequest('GET', `${path}/a/scan.bin`);
  assert.equal(response.headers['content-type'], 'application/octet-stream');
  assert.ok(response.bytes.equals(data), 'the returned attachment differs from the written attachment');
  await db.attachment.destroy('a', 'scan.bin', { rev });
  assertError(await sendRequest('GET', `${path}/a/scan.bin`), 404, 'not_found');
});

defineTest('attachments: inline data becomes a stub that survives an update', async ({ db }) => {
  const bytes = crypto.randomBytes(100);
  const data = bytes.toString('base64');
  await db.insert({ _id: 'a', _attachments: { scan: { content_type: 'image/png', data } } });
  const document = await db.get('a');
  const digest = `md5-${crypto.createHash('md5').update(bytes).digest('base64')}`;
  assert.deepEqual(document._attachments.scan, { content_type: 'image/png', revpos: 1, digest, length: 100, stub: true });
  await db.insert({ ...document, value: 2 });
  assert.equal((await db.get('a', { attachments: true }))._attachments.scan.data, data);
});

defineTest('attachments: a stub without stored data returns 412', async ({ path }) => {
  const json = { _attachments: { scan: { stub: true, content_type: 'image/png', revpos: 1 } } };
  assertError(await sendRequest('PUT', `${path}/a`, { json }), 412, 'missing_stub');
});

defineTest('attachments: multipart/related PUT stores the document and attachment', async ({ db }) => {
  const data = crypto.randomBytes(300);
  await db.multipart.insert({ value: 1 }, [{ name: 'scan', data, content_type: 'image/png' }], 'a');
  assert.equal((await db.get('a')).value, 1);
  assert.deepEqual(await db.attachment.get('a', 'scan'), data);
});

defineTest('attachments: a Range request returns 206', async ({ db, path }) => {
  await db.attachment.insert('a', 'scan', Buffer.from('0123456789'), 'application/octet-stream');
  const response = await sendRequest('GET', `${path}/a/scan`, { headers: { range: 'bytes=2-5' } });
  assert.deepEqual([response.status, response.headers['content-range'], response.text], [206, 'bytes 2-5/10', '2345']);
});
