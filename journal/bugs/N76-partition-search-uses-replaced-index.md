# N76: a partition search answers from a replaced index

**Found by** an independent test of the fix for O12, run by a model.

**Symptom.** A node with stalled metadata gave the server administrator the hits of an earlier definition.

**Cause.** That fix trusted the cached metadata. A member's lease confirms it, but the administrator needs no lease.

**Fix.** The search reads the design document again. Only if that shard has no quorum does it read the metadata, from a quorum.

**Cost.** A partition search reads one document of another shard when it can, as in 0.3.0.

**Test.** `DesignEditTest.partitionSearchWithStaleMetadataUsesTheCurrentIndex`.

The same fix covers N80, in which a duplicate edit was acknowledged before the leases had expired.
