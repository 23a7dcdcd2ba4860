# W14: a second colon replaces the field of a search term

**Found by** an independent test of the queries, run by a model.

**Symptom.** `code:icd:J45` returned a document that has no `code`.

**Cause.** The parser recursed with each new field, and dropped the former.

**Fix.** A field directly after a field gets 400. Inside parentheses it still replaces the outer one.

**Cost.** `time:10:30` and `f:*:*` now get 400.

**Test.** `QueryTest.refusesInvalidOrUnsupportedSyntax`; three cases fail without the fix.
