# T704: one attachment halts the nodes of 0.6.0 during an upgrade

**Found by** an independent test on a mixed cluster, run by a model, before the release.

**Symptom.** At feature level 6, a write with an attachment over 4 KiB under a selector order, sent through an upgraded node, made both older nodes exit with "unknown mutation tag 2".

**Cause.** The coordinator sends the write with its chunks, so that the copies can test their rules. It computed that write with the overload of `EditRules.evaluate` that assumes level 7, which adds a [tree marker](../tree-markers.md).
Only the proposals had been checked for the level.

**Fix.** `ChunkPermit` omits the marker at every level, because no rule reads it.

**Test.** `ChunkPermitTest`.
