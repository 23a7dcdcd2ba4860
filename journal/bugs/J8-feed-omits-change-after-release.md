# J8: a feed never returns a change that it omitted under a hold

**Found by** a model, as a documented limitation.

**Symptom.** A replicator that ran during a hold with `block_reads` silently lacked the document after the release.

**Cause.** A feed passed the blocked change, and nothing gave it a new sequence.

**Fix.** The release records its metadata version, for the hold's partition or for all. Change tokens are bound to that version, so an earlier one restarts its feed, and open feeds restart by themselves. A node that does not know the release yet issues tokens of the earlier version, so no race loses a change.

| Other option | Why not |
|---|---|
| New sequences for the released documents | Needs a durable job with the erased selector, and each copy would number a change that its peers never listed |
| Binding a token to the holds at its issue | Spares readers that were away, but a copy can apply a new hold before the coordinator knows it |
| Rewinding to the hold's placement | Misses the older documents of a first sync |

**Test.** `ReleasedHoldFeedTest`.

**Cost.** It needs feature level 6. After such a release, every reader of the database reads its feed again; so does every reader of a partition, unless the hold was limited to a partition in another of 256 buckets.
