# Purges on devices

The helpers have since been [rewritten](device-records.md).

**Problem.** A purge never reached a tablet. The server must keep neither purged ids nor purge records for a device that may never return.

| Option | Verdict |
|---|---|
| Each device is a consumer of the purge feed | One lost tablet retains ids, and blocks `erased` |
| The server lists keyed hashes of purged ids | The registry does not know a key's partition, and a device would need the hash key, with which it can test guessed ids |
| The device names its ids, and the registry answers | Built. A check costs one lookup in memory for each id, and a quorum read only for ids that are absent or have covers |

The cost is that a device polls, and uploads all of its ids each time. A purge by key has no partition, so there is no purge sequence for a partition that could skip a check.

**Wrong first version.** The helper removed every leaf whose push would get 403. Some refusals are only precautions (L9, N220), so it could destroy the only copy of valid data.
`_purge_diff` now reports those as `refused`, and they stay. A document that a device created under a wholly purged id cannot be told from the purged one, and is removed.

**Confirmation.** A receipt must know whether a check started after its purges were saved.

| Option | Verdict |
|---|---|
| Compare the start of the check with `saved_at`, with a margin of 2 s | Built first, and wrong: with a larger skew it counted a check that preceded the order. It also ignored every check in the 2 s after the order |
| The sequence of the order's record | It changes with each audit, and differs between copies |
| Each check raises a counter, which orders read | 100,000 devices would write one document 333 times a second |
| Orders raise a counter between their purges and `saved`, and checks read it (`OrderPosition`) | Built. It costs an order in a partitioned database one more write |

The counter was first rejected as a hot document. But an order needs only a value above those read before it, so concurrent orders share one, and a conflict ends without a write.
It is a hidden document, which may use the disk reserve. A backup omits it, so a position names its database instance. No response has a position, because it counts the orders of other partitions.

**Device records** were first ordinary local documents, which let a reader change `_local_docs`, and then hidden ones, which may use the disk reserve. They now have a prefix that no request can name.

**The stores.** PouchDB 9's purge does not update a document's deleted flag, and removes ancestors that may be leaves on the server, so the helper fetches missing leaves again.
RxDB keeps a second copy of each document in its replication state, and has no purge; the helper deletes both and runs the storage's cleanup.
`conformance/devices.test.js` runs PouchDB in Chromium and RxDB in memory. RxDB on Dexie in Chromium was checked once, with and without a push.
