# N510: state passes from one call of a function to the next

**Found by** a model's reading of the code; the promise jobs also by an independent test on a real process.

**Symptom.** After `isArray = 1`, later documents silently had no rows. A value stored in a built-in object, a helper or a polyfill's closure reached other rows, also after its purge.
A row that a promise job emitted went to the next document.

**Cause.** One context served all calls of a function, and only new global variables, `sum` and `log` were reset.

| Option | Decision |
|---|---|
| A context for each call | Rejected: 2 to 4 ms, 300 times the call |
| Freezing the built-in objects | Rejected: in sloppy mode a polyfill's assignment fails silently, and so does `counts['constructor'] = 1` |
| Comparing the built-in objects in JavaScript after each batch | Rejected: misses a change that a later call of the batch undoes |
| Comparing their shapes and values in Java after each call, and discarding a changed context | Chosen. It depends on GraalJS's object model, so an upgrade of GraalJS must pass the tests below |

Rows and modules are now reset before a call, because promise jobs run after its `finally` block. The functions around the source and the modules are new objects in each call.

**Cost.** A warm call on a document of 1.4 kB takes 26 to 30 µs of CPU instead of 11 to 15, and one that changes a built-in object 1.2 to 4.7 ms. Flat arrays in the comparison gave 24 to 27 µs, and were not kept.
Three alternating builds of 100,000 documents on 8 cores took 5,593, 2,246 and 2,076 ms instead of 4,780, 1,565 and 1,408.

**Tests.** `ScriptProcessPoolTest.keepsNoAssignedValueBetweenDocuments` and `keepsNoSideEffectBetweenDocuments`; `ScriptEngineTest` shows that ordinary functions keep their context.
