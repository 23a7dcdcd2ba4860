# M20: the word "this" gets a large design document refused

**Found by** an independent test, run by a model.

**Symptom.** A short validation beside 110 kB of templates got 400.

**Cause.** Every other member counted as a module, and modules had to fit in the metadata.

**Fix.** The metadata then holds only their digest, and each node loads and caches them from the design document. Guessing the used members from the source would break `this[name]`. Smaller definitions are unchanged, so both releases derive the same ones.

**Test.** `LargeModulesTest`; `conformance/views.test.js`.

**Cost.** It needs feature level 6. Such a validation makes writes get 503 on a node that has not cached it and cannot read the design document.
