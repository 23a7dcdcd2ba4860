'use strict';

// Runs a function in headless Chromium, with PouchDB and the purge helper.

const { spawn, spawnSync } = require('node:child_process');
const { once } = require('node:events');
const fs = require('node:fs');
const http = require('node:http');
const os = require('node:os');
const { json } = require('node:stream/consumers');

const hasChromium = spawnSync('chromium', ['--version']).status === 0;

function createScript(pageFunction, argument) {
  const readSource = (name) => fs.readFileSync(require.resolve(name), 'utf8');
  const defineModule = (name) => `((module, require) => {${readSource(`../clients/node/${name}`)}})(modules['./${name}'] = {}, (path) => modules[path].exports);`;
  return `${readSource('pouchdb/dist/pouchdb.js')};${readSource('pouchdb/dist/pouchdb.indexeddb.js')};
    const modules = {};
    ${defineModule('purge-checks')}${defineModule('pouchdb')}
    const { followPouchDbPurges } = modules['./pouchdb'].exports;
    const report = (outcome) => fetch('/outcome', { method: 'POST', body: JSON.stringify(outcome) });
    onerror = (message) => report({ error: message });
    (${pageFunction})(${JSON.stringify(argument)}).then((value) => report({ value }), (error) => report({ error: error.stack ?? String(error) }));`;
}

/** Returns the result of the async `pageFunction`. Its origin forwards the paths of `database`. */
async function runInBrowser(context, database, pageFunction, argument) {
  const server = http.createServer(async (request, response) => {
    if (request.url.startsWith(`/${database.name}/`)) {
      const headers = { ...request.headers, authorization: database.authorization };
      const forwarded = http.request(new URL(request.url, database.url), { method: request.method, headers }, (reply) => reply.pipe(response.writeHead(reply.statusCode, reply.headers)));
      request.pipe(forwarded).on('error', () => response.destroy());
    } else if (request.url === '/outcome') {
      server.emit('outcome', await json(request));
      response.end();
    } else {
      response.end(request.url === '/page.js' ? createScript(pageFunction, argument) : '<!DOCTYPE html><meta charset="utf-8"><script src="/page.js"></script>');
    }
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const profileDirectory = fs.mkdtempSync(`${os.tmpdir()}/purgedb-chromium-`);
  const browser = spawn('chromium', [
    '--headless', '--disable-gpu', '--no-first-run', '--disable-background-networking', '--disable-component-update',
    '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1', `--user-data-dir=${profileDirectory}`,
    ...(process.getuid() === 0 ? ['--no-sandbox'] : []), `http://127.0.0.1:${server.address().port}/`,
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
