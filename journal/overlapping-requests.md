# Requests that overlap a purge take effect in either order

**Problem.** Release 0.4.0 refused a creation whose request had begun before a purge of its id. It dated requests with `TCP_INFO`, `FIONREAD`, two stall detectors
and three 250 ms thresholds, and asked the copies for the age of their purges. That still admitted some such creations ([P83](bugs/P83-json-write-overlaps-purge.md),
[N316](bugs/N316-unread-creation-overlaps-purge.md)) and refused some valid ones ([N314](bugs/N314-purge-burst-refuses-slow-creation.md)).

**Why no threshold closes it.** Take two executions. In one, a client sends a creation before a purge, and a proxy delays it. In the other, it sends the same bytes
after the purge's response. The cluster observes the same events, and must admit the second. So it must admit the first.

**Contract.** Operations on one document are linearizable: each takes effect at one instant between its first byte and its response. If a write W and a `"*"` purge P overlap, both orders are valid:

| W | W, then P | P, then W |
|---|---|---|
| Creation | 201 (409 if the id exists), then no document | 201 with a new root, which differs from every purged revision |
| Update | 201, then no document | 409 |
| A purged revision or its descendant, replicated | 201, then no document | 403 |

P83 and N316 are the top right cell. No purged revision returns there, although the client may submit the same body again. To refuse that too, use a standing order:
its rule is state in the copies, and needs no arrival time.

A request that takes effect both before and after P would violate the contract. So `EditAssumptions` and `mayBeStored` stay: a resent attempt whose predecessor may have been
stored and purged gets 503. So does the comparison of covers for each chunk, because the purge has erased the earlier chunks of that upload.

**What users lose.** A creation whose body took over 250 ms across a `_purge` got 503, and now gets 201. A client that retried the 503 had the same result before.

**Tests.** `StalledUploadTest` completes the purge before the write's body is available, so only the right column is valid, and asserts exactly that.

| Former test | Replacement |
|---|---|
| `jsonUploadThatOverlapsAPurgeCreatesNoDocument`, `streamedBulkWriteThatOverlapsAPurgeCreatesNoDocument`, and P83's expected failure | `creationThatOverlapsAPurgeFollowsIt`: 201, one leaf without ancestors, another revision for the same body, and 404 and 403 for the purged one |
| N316's expected failure | `pipelinedCreationThatOverlapsAPurgeFollowsIt` |
| None | `editOfTheRevisionThatAnOverlappingPurgeRemovedIsRefused` |
| N314's tests of purge ages | None: the code that answered 503 is deleted |

`ConcurrentEditTest.lateCreateDoesNotRestoreAPurgedDocument` covers a request that would take effect twice.
