# D417: after a conflict, the RxDB helper records another base than the winner

**Found by** independent tests, run by a model.

**Symptom.**

- With a pull modifier that adds a timestamp, one conflict made each later edit of a document with an attachment a conflict, which the default handler discarded.
- With such a modifier, the merge of a winner that was purged meanwhile was uploaded. So was any merge whose replication had ended before it wrote the state.
- Another client reverted its write while a merging handler ran. The device uploaded the merge as a child of the reversion, so that write returned. This was a regression, and in no release.

**Cause.** The base was inferred from digests. RxDB calls the pull modifier again for a conflict, so no download matched. A reversion matched the former replication state, and replaced the winner's download.

**Fix.** When RxDB writes the state of a resolved conflict, the winner that the push returned gets that state's digest, and precedes the later downloads.
The record also notes the winner before the handler runs. Once the document shows a merge, a purge of that revision withholds it.

**Test.** `conformance/rxdb-purges.test.js`: "after a conflict, RxDB uploads an edit of a document with an attachment, although its pull modifier is not deterministic", "RxDB does not upload the merge of a purged conflict …" and "RxDB resolves a second conflict if another client reverts its write while the conflict handler runs".

**Cost.** None.
