'use strict';

// Drives the Fauxton of the CouchDB installation at COUCHDB_COMMAND.

const assert = require('node:assert/strict');
const fs = require('node:fs');
const path = require('node:path');
const { test } = require('node:test');
const { hasChromium, runInBrowser } = require('./browser');
const { createDatabase } = require('./client');

/** Runs in the browser, with Fauxton in a frame. */
async function driveFauxton({ name, username, password }) {
  const frame = Object.assign(document.createElement('iframe'), { src: '/_utils/index.html', width: 1400, height: 900 });
  document.documentElement.append(frame);
  const findElement = (selector) => frame.contentDocument.querySelector(selector);
  async function waitUntil(findValue) {
    for (const deadline = Date.now() + 90000; !findValue(); await new Promise((resolve) => setTimeout(resolve, 50))) {
      if (Date.now() > deadline) throw new Error(`timeout in ${findValue}: ${findElement('body').innerText}`);
    }
    return findValue();
  }
  const waitForText = (text) => waitUntil(() => findElement('body').innerText.includes(text));
  const findEditor = (text) => [...frame.contentDocument.querySelectorAll('.ace_editor')]
    .map((element) => element.env?.editor).find((editor) => editor?.getValue().includes(text));

  for (const [selector, value] of [['#username', username], ['#password', password]]) {
    const input = await waitUntil(() => findElement(selector));
    Object.getOwnPropertyDescriptor(HTMLInputElement.prototype, 'value').set.call(input, value);
    input.dispatchEvent(new Event('input', { bubbles: true }));
  }
  findElement('#submit').click();
  await waitForText('Create Database');

  frame.contentWindow.location.hash = `#database/${name}/_all_docs`;
  await waitForText('first-patient');

  frame.contentWindow.location.hash = `#database/${name}/first-patient`;
  const editor = await waitUntil(() => findEditor('asthma'));
  editor.setValue(editor.getValue().replace('asthma', 'eczema'));
  findElement('.save-doc').click();
  await waitUntil(() => !findElement('.save-doc'));

  frame.contentWindow.location.hash = `#database/${name}/_design/app/_view/diagnoses`;
  await waitForText('ECZEMA');

  frame.contentWindow.location.hash = `#database/${name}/_find`;
  await waitUntil(() => findEditor('selector'));
  findElement('#create-index-btn').click();
  await waitForText('eczema');
}

const command = process.env.COUCHDB_COMMAND;

test('fauxton: logs in, browses, edits and queries', { timeout: 300000, skip: !(command && hasChromium) && 'needs COUCHDB_COMMAND and Chromium' }, async (context) => {
  const database = await createDatabase(context, process.env.COUCH_URL);
  await database.fetchJson('PUT', '/first-patient', { diagnosis: 'asthma' });
  await database.fetchJson('PUT', '/_design/app', { views: { diagnoses: { map: 'function (doc) { emit(doc.diagnosis.toUpperCase()); }' } } });
  const { username, password } = new URL(process.env.COUCH_URL);

  await runInBrowser(context, database, driveFauxton, { name: database.name, username, password }, path.join(fs.realpathSync(command), '../../share/www'));

  assert.equal((await database.fetchJson('GET', '/first-patient')).diagnosis, 'eczema');
});
