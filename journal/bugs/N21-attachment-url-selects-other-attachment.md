# N21: an attachment URL selects another attachment

**Found by** an independent test of the core, run by a model.

**Symptom.** A `GET` or `DELETE` of the name `/scans/a.json` acted on `scans/a.json`.

**Cause.** The name was joined from path segments, of which empty ones are dropped.

**Fix.** The name is the rest of the path, with all its slashes.

**Cost.** A stray slash in an attachment URL is no longer ignored.

**Test.** `AttachmentRoutesTest.urlKeepsEverySlashOfAName`.
