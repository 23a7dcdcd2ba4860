# R17: the browser's cache kept a purged attachment

**Found by** an independent test, run by a model.

**Symptom.** A confirmed device still returned the attachment from its HTTP cache.

**Cause.** `Cache-Control: must-revalidate` permits storing.

**Fix.** Every response has `Cache-Control: no-store`. Earlier entries stay until the browser evicts them.

**Test.** `conformance/pouchdb-purges.test.js`: "the browser's cache retains no attachment".

**Cost.** Browsers no longer revalidate by themselves, and download each attachment again.
