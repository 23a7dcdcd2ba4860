# Purges on devices

**Problem.** A purge never reached a tablet. The server must keep neither purged ids nor purge records for a device that may never return.

| Option | Verdict |
|---|---|
| Each device is a consumer of the purge feed | One lost tablet retains ids, and blocks `erased` |
| The server lists keyed hashes of purged ids | The registry does not know a key's partition, and a device would need the hash key, with which it can test guessed ids |
| The device names its ids, and the registry answers | Built. A check costs one lookup in memory for each id, and a quorum read only for ids that are absent or have covers |

The cost is that a device polls, and uploads all of its ids each time. A purge by key has no partition, so there is no purge sequence for a partition that could skip a check.

**Wrong first version.** The helper removed every leaf whose push would get 403. Some refusals are only precautions (L9, N220), so it could destroy the only copy of valid data.
`_purge_diff` now reports those as `refused`, and they stay. A document that a device created under a wholly purged id cannot be told from the purged one, and is removed.

**Confirmation uses clocks.** A counter that each order raises would be exact, but is a hot document, and a write that must not delay an order on a full disk. A sequence of the order's
record changes with each audit. So a receipt compares the start of a check with `saved_at`, with a margin of 2 s. If the nodes' clocks differ by more, it can count a check that preceded the order.

**Device records** were first ordinary local documents, which let a reader change `_local_docs`, and then hidden ones, which may use the disk reserve. They now have a prefix that no request can name.

**The stores.** PouchDB 9's purge does not update a document's deleted flag, and removes ancestors that may be leaves on the server, so the helper fetches missing leaves again.
RxDB keeps a second copy of each document in its replication state, and has no purge; the helper deletes both and runs the storage's cleanup.
`conformance/devices.test.js` runs PouchDB in Chromium and RxDB in memory. RxDB on Dexie in Chromium was checked once, with and without a push.
