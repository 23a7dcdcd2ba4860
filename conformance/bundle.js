'use strict';

// Packs CommonJS modules for a browser.

const fs = require('node:fs');
const { createRequire, isBuiltin } = require('node:module');
const path = require('node:path');

/** The packages whose main file needs Node.js. */
const BROWSER_FILES = { 'broadcast-channel': 'dist/lib/index.es5.js' };

/** Returns the source of a `require` function for `names`. The modules of Node.js are empty. */
function createBundle(names) {
  const definitions = [];
  const indexesByFile = new Map();

  function addModule(name, parentFile) {
    if (isBuiltin(name)) return -1;
    const file = name in BROWSER_FILES ? path.join(__dirname, 'node_modules', name, BROWSER_FILES[name]) : createRequire(name.startsWith('.') ? parentFile : __filename).resolve(name);
    if (!indexesByFile.has(file)) {
      const index = indexesByFile.set(file, indexesByFile.size).get(file);
      const source = fs.readFileSync(file, 'utf8');
      const dependencies = [...source.matchAll(/^(?!\s*(?:\/\/|\*)).*?\brequire\(['"]([^'"]+)['"]\)/gm)].map(([, dependency]) => [dependency, addModule(dependency, file)]);
      definitions[index] = `[(module, exports, require) => {${source}\n}, ${JSON.stringify(Object.fromEntries(dependencies))}]`;
    }
    return indexesByFile.get(file);
  }

  const entryIndexes = Object.fromEntries(names.map((name) => [name, addModule(name, __filename)]));
  return `(${createLoader})([${definitions}], ${JSON.stringify(entryIndexes)})`;
}

function createLoader(definitions, entryIndexes) {
  const modules = { '-1': { exports: {} } };
  const createRequireFunction = (indexes) => (name) => {
    const index = indexes[name];
    if (!(index in modules)) {
      modules[index] = { exports: {} };
      definitions[index][0](modules[index], modules[index].exports, createRequireFunction(definitions[index][1]));
    }
    return modules[index].exports;
  };
  return createRequireFunction(entryIndexes);
}

module.exports = { createBundle };
