# M52: a comment after a built-in reducer is refused

**Found by** a review of the code, by a model.

**Symptom.** A design document with `"reduce":"_sum // total"` gets 400.

**Cause.** `BuiltInReducer.findByName` compares the whole source.

**Open.** A node of release 0.5.0 derives no view from such a document and would remove its definition, so the fix must wait for a feature level.

**Test.** `OpenViewBugsTest`, expected to fail.
