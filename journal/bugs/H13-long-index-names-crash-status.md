# Long index names make `status` stop its node

**Found by** an independent test of access control, run by a model.

**Symptom.** With 160 names of 16,000 characters and `q=128`, `GET /_cluster/status` exhausted a heap of 1 GB.

**Cause.** The report repeats each name for each copy, and names had no limit.

**Fix.** A new name has at most 512 bytes together with its design document id. Reports truncate a longer one from an earlier release.

**Cost** (reasoned, not measured). None for names below the limit.

**Test.** `DesignEditTest.designDocumentAboveIndexLimitsIsNotStored`. The truncation has no test.
