# Validation by a selector

**Problem.** An order finds a patient only in the documents that name one, and nothing enforced that. This file describes commit `d1c0f9f2` from its code. Nothing was measured, and no alternative was built.

| Question | Choice | Why |
|---|---|---|
| Which syntax? | CouchDB's `validate_doc_update` with `"language":"query"`: a selector over `newDoc` and `oldDoc` | The selector engine existed, and it has cost limits |
| How does each node learn the rule? | As one of the design document's index definitions in the metadata | A write needs no read of the design document, and a saved change applies on every node under the lease |
| Where is it tested? | In a stage of the `EditPipeline`, on the coordinator | Every client write passes it. Merges between copies do not, so a new rule cannot make copies differ. Purges have no content, and skip it |
| When is the stored document read? | Only if the selector reads `oldDoc` | That costs a quorum read |
| The parent is not yet stored | 409 at once | A parent that arrived after the test would let the update escape it |
