// Creates the function that calls one script with a JSON array of arguments. That function returns
// the output that `Script.Kind` describes, or the members of a `ScriptResult` for a failure.
// `factoryBody` and `fallbackBody` are the results of `ProgramRewriter`.
(function createCaller(kind, source, factoryBody, fallbackBody, modulesJson) {
  'use strict';
  const MAX_ROW_COUNT = 10000;
  const MAX_REASON_LENGTH = 4096;
  const AMBIGUITY_REASON = 'The source is ambiguous. End it with the function itself, or with a statement that is only its name.';
  const { parse, stringify } = JSON;
  const { keys: listKeys, defineProperty } = Object;
  const { deleteProperty, set: setProperty } = Reflect;
  const SystemFunction = Function;
  const EMPTY_PATTERN = /(?:)/;
  const execRegExp = Function.prototype.call.bind(RegExp.prototype.exec);
  const global = globalThis;
  const modules = parse(modulesJson, (_, value) => Object.freeze(value));
  const moduleFactories = { __proto__: null };
  let createFunction = null;
  let createFallback = null;
  let createRivals = null;
  let loadedModules = null;
  let rows = '';
  let rowCount = 0;

  const encodeValue = (value) => stringify(value) ?? 'null';

  // An arrow function has no lazily created `prototype`, which `BuiltInSnapshot` would miss.
  const emit = (key, value) => {
    rowCount++;
    rows += encodeValue(key) + '\n' + encodeValue(value) + '\n';
  };

  // Each call needs a new function object, because `body` can reach it as `arguments.callee`.
  function compileFactory(parameters, body) {
    // This throws unless `body` is complete by itself.
    new SystemFunction(parameters, body);
    return new SystemFunction(`return function (${parameters}) {\n${body}\n}`);
  }

  function requireModule(directory, path) {
    const names = path.startsWith('.') ? [...directory] : [];
    for (const name of path.split('/')) {
      if (name === '..') {
        names.pop();
      } else if (name !== '.') {
        names.push(name);
      }
    }
    const id = names.join('/');
    if (!(id in moduleFactories)) {
      const text = names.reduce((parent, name) => parent?.[name], modules);
      if (typeof text !== 'string') {
        throw new Error(`The design document has no module \`${id}\`.`);
      }
      moduleFactories[id] = compileFactory('module, exports, require', text);
    }
    loadedModules ??= new Map();
    if (!loadedModules.has(id)) {
      const module = { id, exports: {} };
      loadedModules.set(id, module);
      moduleFactories[id]()(module, module.exports, (next) => requireModule(names.slice(0, -1), next));
    }
    return loadedModules.get(id).exports;
  }

  // Every copy of an index must compute the same rows.
  function fixClockAndRandomSource() {
    const SystemDate = Date;
    SystemDate.now = () => 0;
    global.Date = SystemDate.prototype.constructor = new Proxy(SystemDate, {
      __proto__: null,
      apply: () => new SystemDate(0).toString(),
      construct: (_, values, target) => Reflect.construct(SystemDate, values.length ? values : [0], target),
    });
    Math.random = () => 0.5;
    const { prototype } = Intl.DateTimeFormat;
    const { get: getFormat } = Object.getOwnPropertyDescriptor(prototype, 'format');
    const { formatToParts } = prototype;
    // Methods have no lazily created `prototype`, which `BuiltInSnapshot` would miss.
    const replacements = {
      getFormat() {
        const format = getFormat.call(this);
        return (date = 0) => format(date);
      },
      formatToParts(date = 0) {
        return formatToParts.call(this, date);
      },
    };
    defineProperty(prototype, 'format', { get: replacements.getFormat });
    prototype.formatToParts = replacements.formatToParts;
  }

  function describeValue(value) {
    const text = typeof value === 'string' || value instanceof Error ? String(value) : encodeValue(value);
    return text.slice(0, MAX_REASON_LENGTH);
  }

  function describeException(thrown) {
    const error = kind === 'VALIDATION' && ['forbidden', 'unauthorized'].find((name) => thrown?.[name] !== undefined);
    const reason = describeValue(error ? thrown[error] : thrown);
    return { status: 'THROWN', output: `{"error":"${error || ''}","reason":${stringify(reason)}}` };
  }

  function callMap(map, document) {
    try {
      map(document);
    } catch {
      // As in CouchDB, such a document has no rows. `ScriptHost` detects a stack overflow.
      return '';
    }
    return rowCount <= MAX_ROW_COUNT
      ? rows : { status: 'ABORTED', output: `The function emitted over ${MAX_ROW_COUNT} rows.` };
  }

  const isHelper = ({ role }) => role === 'HELPER' || role === 'USED';

  // Runs the source, and returns the functions that it can stand for:
  // any explicit statement or else the last declaration, as in release 0.5.0, and its value, as in
  // CouchDB. Each has the `role` that `ProgramRewriter` describes.
  function listCandidates() {
    const candidates = [];
    const addCandidate = (role, value, isDeclaration = false) => {
      if (typeof value === 'function' && !candidates.some((other) => other.value === value && !isHelper(other))) {
        candidates.push({ role, value, isDeclaration });
      }
    };
    const earlierValues = [];
    let lastRole;
    let lastValue;
    createFunction ??= compileFactory('$record', factoryBody);
    const declaration = createFunction()((role, value) => {
      lastRole = role;
      lastValue = value;
      if (role === 'EXPLICIT') {
        addCandidate(role, value);
      } else if (typeof value === 'function' && (role === 'ENTRY' || role === 'CONTESTED')) {
        earlierValues.push(value);
      }
    });
    // Of several explicit statements, both references take the last.
    candidates.reverse();
    if (declaration && candidates.length === 0 && lastRole !== 'EXPLICIT') {
      addCandidate(declaration.role, declaration.initial, true);
      addCandidate(declaration.role, declaration.final);
    }
    addCandidate(lastRole, lastValue);
    // A statement before the last may yield the validation, which makes a new source ambiguous.
    if (kind === 'VALIDATION' && candidates[0]?.role !== 'EXPLICIT') {
      earlierValues.forEach((value) => addCandidate('USED', value));
    }
    return candidates;
  }

  // Returns the functions to call, of which the first is that of release 0.5.0 unless that is a helper.
  function selectFunctions() {
    const candidates = listCandidates();
    const unused = candidates.filter((candidate) => !isHelper(candidate));
    if (unused.length === 0) {
      throw candidates.length > 0 ? AMBIGUITY_REASON : new TypeError('The source is no function.');
    }
    const effective = unused.filter(({ role }) => role !== 'INERT');
    const entries = effective.length > 0 ? effective : unused;
    // The user of a function that throws may catch that, and so be no validation.
    const doubtful = candidates.filter(({ role, value }) => kind === 'VALIDATION' && role === 'USED'
      && !entries.some((entry) => entry.value === value));
    return {
      functions: [...doubtful.filter(({ isDeclaration }) => isDeclaration), ...entries].map(({ value }) => value),
      isAmbiguous: entries.length + doubtful.length > 1 || entries[0].role === 'CONTESTED',
    };
  }

  // Returns the function that evaluates the source. In release 0.5.0 that was an expression, or it
  // ended with its last top-level function. Any other has the value of its last statement.
  function compileFallback() {
    try {
      return compileFactory('', `return (${source}\n)`);
    } catch {
      for (const { index } of [...source.matchAll(/\bfunction\b/g)].reverse()) {
        try {
          new SystemFunction(source.slice(0, index));
          return compileFactory('', `${source.slice(0, index)}\n;return ${source.slice(index)}`);
        } catch {
          // This function is not at the top level.
        }
      }
      return () => () => {
        let lastValue;
        createFunction()((_, value) => { lastValue = value; });
        return lastValue;
      };
    }
  }

  // A stored source that does not compile runs as `FallbackProgram` describes.
  function selectStoredFunctions() {
    try {
      return selectFunctions();
    } catch (thrown) {
      try {
        createRivals ??= compileFactory('$record', fallbackBody);
        const rivals = createRivals()(() => {});
        createFallback ??= compileFallback();
        clearCallState();
        const entry = createFallback()();
        if (rivals && typeof entry === 'function') {
          return { functions: [entry, ...rivals], isFallback: true };
        }
      } catch {
        // The first error describes the source better.
      }
      throw thrown;
    }
  }

  function describeCompileError(thrown) {
    return { status: 'ABORTED', output: `The function does not compile: ${describeValue(thrown)}` };
  }

  function callOtherValidations({ functions, isFallback }, argumentsJson) {
    for (let index = 1; index < functions.length; index++) {
      try {
        // An earlier call may have changed its arguments, and the source's variables and modules.
        loadedModules = null;
        selectStoredFunctions().functions[index].apply(modules, parse(argumentsJson));
      } catch (thrown) {
        if (!isFallback) {
          return describeCompileError(AMBIGUITY_REASON);
        }
        // A caller such as `validateAll(documents)` takes other arguments than a validation.
        if (!(thrown instanceof TypeError)) {
          return describeException(thrown);
        }
      }
    }
    return '';
  }

  function callScript(argumentsJson) {
    let selection;
    try {
      selection = argumentsJson === '' ? selectFunctions() : selectStoredFunctions();
    } catch (thrown) {
      return describeCompileError(thrown);
    }
    if (argumentsJson === '') {
      return selection.isAmbiguous ? describeCompileError(AMBIGUITY_REASON) : '';
    }
    // An ambiguous source that is already stored runs as in 0.5.0, but a write must pass each candidate.
    const userFunction = selection.functions[0];
    const values = parse(argumentsJson);
    if (kind === 'MAP') {
      return callMap(userFunction, values[0]);
    }
    try {
      const result = userFunction.apply(modules, values);
      if (kind === 'REDUCE') {
        return encodeValue(result);
      }
      if (kind === 'VALIDATION') {
        return callOtherValidations(selection, argumentsJson);
      }
      return kind === 'FILTER' && result ? 'true' : '';
    } catch (thrown) {
      return describeException(thrown);
    }
  }

  function clearCallState() {
    rows = '';
    rowCount = 0;
    loadedModules = null;
    // Otherwise `RegExp.$1` and its like would hold text of the previous document.
    execRegExp(EMPTY_PATTERN, '');
  }

  for (const name of ['load', 'loadWithNewGlobal', 'Graal', 'Atomics', 'SharedArrayBuffer', 'WeakRef', 'FinalizationRegistry', 'performance']) {
    delete global[name];
  }
  const helpers = {
    emit,
    require: (path) => requireModule([], path),
    // As in CouchDB, it also takes an object or nothing.
    sum: (values) => {
      let total = 0;
      for (const name in values) {
        total += values[name];
      }
      return total;
    },
    isArray: Array.isArray,
    toJSON: stringify,
    // A log file would keep content after its purge.
    log: () => {},
  };
  for (const name of listKeys(helpers)) {
    defineProperty(global, name, { value: helpers[name], writable: true });
  }
  if (kind === 'MAP' || kind === 'REDUCE') {
    fixClockAndRandomSource();
  }

  return (argumentsJson) => {
    // The promise jobs of the previous call ran after its `finally` block.
    clearCallState();
    try {
      return callScript(argumentsJson);
    } finally {
      // An idle context must not hold the memory of a document.
      clearCallState();
      // A variable that the function did not declare is an enumerable global, or replaces a helper.
      // Undoing these frequent changes saves the new context that any other change costs.
      const names = listKeys(global);
      for (let index = 0; index < names.length; index++) {
        deleteProperty(global, names[index]);
      }
      if (global.sum !== helpers.sum || global.log !== helpers.log) {
        setProperty(global, 'sum', helpers.sum);
        setProperty(global, 'log', helpers.log);
      }
    }
  };
});
