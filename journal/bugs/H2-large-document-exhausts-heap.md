# H2: one 8 MB document under JSON indexes exhausts the heap

**Found by** an independent test of the queries, run by a model.

**Symptom.** All three nodes exited with `OutOfMemoryError`, again after each restart.

**Cause.** Each index built a Jackson tree of the whole top-level member, up to 50 times its size. Selectors, projections, suppression entries and design documents did the same. Sort keys were computed in full before they were cut to 4,096 bytes.

**Fix.** Above 16 KiB, `JsonTrees.parseMembers` returns views (`LazyJson`) that parse at most 16 KiB at a time. Normalization and hashing map such a view instead of copying it. `$all` sorts its operands instead of the array, and a sort key ends soon after 4,096 bytes. Design documents now use this parser too, so a long number or name no longer hides their indexes.

**Rejected.** Streaming to the indexed path leaves `$elemMatch` and an index on the array itself unbounded. Reserving the tree's size would refuse a valid document under a 1 GB heap.

**Cost.** A view parses a small child again at each access, and an object view keeps up to about 30 bytes for each member. Smaller documents take the same path as before. Not measured.

**Test.** `selector.LargeDocumentTest` runs four 8 MB shapes in a heap of 96 MB, which 0.3.0 exhausts, and compares the views with complete trees. `DesignDocumentsTest`.
