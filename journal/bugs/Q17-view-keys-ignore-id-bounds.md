# Q17: `keys` ignores `startkey_docid` and `endkey_docid`

**Found by** an independent test, run by a model.

**Symptom.** Paging repeated its first page.

**Cause.** Each key's range had no id bounds.

**Fix.** It has both. As in CouchDB, reversed ids give no rows instead of 400, and `descending` keeps the order of grouped `keys`.

**Test.** `ViewRoutesTest.documentIdsBoundEachOfTheKeys`; `conformance/views.test.js`.

**Cost.** None.
