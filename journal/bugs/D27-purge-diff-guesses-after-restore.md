# D27: `_purge_diff` called a valid revision purged after a restore

**Found by** an independent test, run by a model.

**Symptom.** A restore discarded the valid sibling of a purged conflict, and the helper then deleted its last instance.

**Cause.** A covered ancestor counted as proof, although it is shared. So did any purge of an unknown id for a document that was created later.

**Fix.** `purged` needs a named revision in the history, a covered revision as the leaf itself while the document is not `lost`, a root below the generation of a wholly purged tree, or a standing order. Everything else is `refused`.

The first version stopped at a stored ancestor before it tested the leaf's own cover, so it called the unshared ancestor of a purged conflict `refused`. The history checker of `faults` found that.

**Test.** `ExternalLeafStatusTest`.

**Cost.** An offline edit of an unshared ancestor of a purged conflict is reported instead of removed. So is a document that a restore discarded before its id was purged without a standing order.
