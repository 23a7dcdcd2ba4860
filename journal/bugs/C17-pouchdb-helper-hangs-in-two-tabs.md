# C17: the PouchDB helper hung with two tabs, and stopped a live push

**Found by** an independent test, run by a model.

**Symptom.** Of two overlapping checks, one never ended. A push that had listed a revision before its removal never ended either (C18).

**Cause.** PouchDB's `purge` never answers after a conflict in `_local/purges`, and its `get` with `latest` throws inside a request handler for an absent revision.

**Fix.** The helper no longer calls `purge`, checks take a Web Lock, and the helper resolves `latest` itself.

**Test.** `conformance/pouchdb-purges.test.js`: "checks in two tabs at once, and answers a push for a removed revision".
