# A reseed exhausts the heap of its sources

**Found by** an independent test of storage, run by a model.

**Symptom.** With 250 purged and re-created documents of 4 MB, both healthy peers exited, and again after each restart.

**Cause.** A registry page was bounded by count, and kept every loaded document until the last had loaded. The target likewise kept each replaced state until its page ended, and sent the covers of 64 keys in one request.

**Fix.** A page and a fetch request end at 1 MiB of records, which is known before they are loaded, and keep only the covers. The memory reservation of a load includes its history.

**Cost** (reasoned, not measured). More round trips for large documents with covers.

**Test.** `CatchUpSizeTest.registryPageAndFetchRequestCountCovers`.
