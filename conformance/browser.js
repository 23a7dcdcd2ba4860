'use strict';

// Runs a function in headless Chromium, with PouchDB, its purge helper, and CommonJS modules.

const { spawn, spawnSync } = require('node:child_process');
const { once } = require('node:events');
const fs = require('node:fs');
const http = require('node:http');
const os = require('node:os');
const { json } = require('node:stream/consumers');
const { createBundle } = require('./bundle');

const hasChromium = spawnSync('chromium', ['--version']).status === 0;

function createScript(pageFunction, argument, moduleNames) {
  const readSource = (name) => fs.readFileSync(require.resolve(name), 'utf8');
  return `${readSource('pouchdb/dist/pouchdb.js')};${readSource('pouchdb/dist/pouchdb.indexeddb.js')};
    { const require = ${createBundle(['../clients/node/pouchdb', ...moduleNames])};
    const { followPouchDbPurges } = require('../clients/node/pouchdb');
    const report = (outcome) => fetch('/outcome', { method: 'POST', body: JSON.stringify(outcome) });
    onerror = (message, file, line, column, error) => report({ error: error?.stack ?? message });
    (${pageFunction})(${JSON.stringify(argument)}).then((value) => report({ value }), (error) => report({ error: error.stack ?? String(error) })); }`;
}

/**
 * Returns the result of the async `pageFunction`. Its origin forwards the paths of `database`, with credentials.
 * With `applicationDirectory`, it serves those files at `/_utils/`, and forwards the whole API without credentials.
 * The page can `require` the `moduleNames`, and a request for `/actions/{name}` awaits that function of `actions`.
 */
async function runInBrowser(context, database, pageFunction, argument, applicationDirectory, { moduleNames = [], actions = {} } = {}) {
  const server = http.createServer(async (request, response) => {
    const { pathname } = new URL(request.url, database.url);
    if (applicationDirectory && pathname.startsWith('/_utils/')) {
      fs.createReadStream(pathname.replace('/_utils', applicationDirectory)).on('error', () => response.writeHead(404).end()).pipe(response);
    } else if (applicationDirectory ? !['/page', '/page.js', '/outcome'].includes(pathname) : pathname.startsWith(`/${database.name}/`)) {
      const headers = applicationDirectory ? request.headers : { ...request.headers, authorization: database.authorization };
      const forwarded = http.request(new URL(request.url, database.url), { method: request.method, headers }, (reply) => reply.pipe(response.writeHead(reply.statusCode, reply.headers)));
      request.pipe(forwarded).on('error', () => response.destroy());
      response.on('close', () => response.writableFinished || forwarded.destroy());
    } else if (pathname.startsWith('/actions/')) {
      await actions[pathname.slice('/actions/'.length)]().then(() => response.end(), (error) => server.emit('outcome', { error: error.stack }));
    } else if (request.url === '/outcome') {
      server.emit('outcome', await json(request));
      response.end();
    } else {
      response.end(request.url === '/page.js' ? createScript(pageFunction, argument, moduleNames) : '<!DOCTYPE html><meta charset="utf-8"><script src="/page.js"></script>');
    }
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const profileDirectory = fs.mkdtempSync(`${os.tmpdir()}/purgedb-chromium-`);
  const browser = spawn('chromium', [
    '--headless', '--disable-gpu', '--no-first-run', '--disable-background-networking', '--disable-component-update',
    '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1', `--user-data-dir=${profileDirectory}`,
    ...(process.getuid() === 0 ? ['--no-sandbox'] : []), `http://127.0.0.1:${server.address().port}/page`,
  ], { stdio: 'ignore' });
  const exit = once(browser, 'exit');
  context.after(async () => {
    browser.kill();
    await exit;
    server.close().closeAllConnections();
    await fs.promises.rm(profileDirectory, { recursive: true, force: true, maxRetries: 10 });
  });
  const [{ value, error }] = await Promise.race([once(server, 'outcome'), exit.then(([code]) => [{ error: `Chromium exited with status ${code}` }])]);
  if (error) throw new Error(error);
  return value;
}

module.exports = { hasChromium, runInBrowser };
