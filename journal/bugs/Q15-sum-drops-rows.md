# Q15: `sum()` of an object or of nothing drops a document's rows

**Found by** an independent test, run by a model.

**Symptom.** The helper threw, and the map discarded the document.

**Cause.** It called `values.reduce`.

**Fix.** It uses `for … in`, as CouchDB does. `this._id` is defined too. The map's argument stays mutable: freezing it was built and removed, because `doc.tags.sort()` would silently lose its rows after the upgrade, and a loop in an existing test no longer ended.

**Test.** `FunctionSemanticsTest.computesTheSameKeyOnEveryCopy`; `conformance/views.test.js`.

**Cost.** The rebuild of [Q11](Q11-helper-runs-in-place-of-function.md).
