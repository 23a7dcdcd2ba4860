'use strict';

// An HTTP client and fixtures for the tests that are specific to PurgeDB.

const assert = require('node:assert/strict');
const { execFile } = require('node:child_process');
const crypto = require('node:crypto');
const { promisify } = require('node:util');

/** One database on the server at `serverUrl`, which includes the credentials. */
class Database {
  /** @param {string} serverUrl @param {string} name */
  constructor(serverUrl, name) {
    const { origin, username, password } = new URL(serverUrl);
    this.serverUrl = serverUrl;
    this.name = name;
    this.url = `${origin}/${name}`;
    this.urlWithCredentials = `${serverUrl}/${name}`;
    this.authorization = `Basic ${btoa(`${username}:${password}`)}`;
  }

  getPartition(partitionName) {
    return new Database(this.serverUrl, `${this.name}/_partition/${partitionName}`);
  }

  /** Resolves once the response head arrives. `path` is relative to the database. */
  openRequest(method, path, body, headers) {
    return fetch(this.url + path, {
      method,
      headers: { authorization: this.authorization, accept: 'application/json', 'content-type': 'application/json', ...headers },
      body: body === undefined ? undefined : JSON.stringify(body),
    });
  }

  async sendRequest(method, path, body) {
    const response = await this.openRequest(method, path, body);
    return { status: response.status, json: await response.json() };
  }

  /** Returns the body of a response that must be successful. */
  async fetchJson(method, path, body) {
    const { status, json } = await this.sendRequest(method, path, body);
    assert.ok(status < 300, `${method} ${path} returned ${status} ${JSON.stringify(json)}`);
    return json;
  }
}

/** Creates a database that is deleted after the test of `context`. */
async function createDatabase(context, serverUrl, query = '') {
  const database = new Database(serverUrl, `conformance_${crypto.randomBytes(8).toString('hex')}`);
  await database.fetchJson('PUT', query);
  context.after(() => database.sendRequest('DELETE', ''));
  return database;
}

/** Returns the revision whose hash repeats the hexadecimal `digit`. */
function createRevision(generation, digit) {
  return `${generation}-${digit.repeat(32)}`;
}

/** Returns a document for `new_edits=false`. `digits` has one digit per revision, newest first. */
function createLeaf(id, digits, members) {
  const ids = [...digits].map((digit) => digit.repeat(32));
  return { _id: id, _rev: createRevision(digits.length, digits[0]), _revisions: { start: digits.length, ids }, ...members };
}

function getSortedIds(rows) {
  return rows.map((row) => row.id).sort();
}

/** Runs `purgedb` against the node of COUCH_URL. */
function runCommand(...commandArguments) {
  return promisify(execFile)(`${__dirname}/../bin/purgedb`, [...commandArguments, '--url', new URL(process.env.COUCH_URL).origin]);
}

module.exports = { Database, createDatabase, createLeaf, createRevision, getSortedIds, runCommand };
