# M52: a comment after a built-in reducer is refused

**Found by** a review of the code, by a model.

**Symptom.** A design document with `"reduce":"_sum // total"` gets 400.

**Cause.** `BuiltInReducer.findByName` compares the whole source.

**Fix.** It compares the name at the start. `_summary` still gets 400, although CouchDB takes it for `_sum`.
A node of release 0.5.0 would remove such a view's definition. So below feature level 6 the edit is refused, and a replicated one gets its view only after the raise.

**Cost.** None.

**Tests.** `ViewRoutesTest.builtInReducerMayPrecedeOtherText` and `reducerWithACommentGetsItsViewOnlyAtFeatureLevel6`; `conformance/views.test.js`.
