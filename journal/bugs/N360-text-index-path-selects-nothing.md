# N360: a text index path selects nothing

**Found by** an independent test of the clients, run by a model.

**Symptom.** Text indexes on `l.100.t` and on `a\.b` got 201, and then had no hits. Selectors and JSON indexes accept both paths and answer correctly.

**Cause.** A text index compares the hash of the field's text with the hash of a value's member names, which has neither array indexes nor escape sequences. Validation refuses only indexes below 100, so that `visits.2024` can name a member.

**Fix.** `PathMatcher` follows such fields through the document, and selects the member or the element that they name. Terms keep their field hash, so a query names the field as `l.t`. A replicated definition with `name.0.family`, which is not validated, now has hits too.

**Rejected.** 400 for every number would refuse working indexes on years and codes.

**Cost.** An index with an escape sequence or a number in a path gets another term version, and is rebuilt once. The upgrade to 0.4.0 rebuilds every text index anyway.
On three nodes, two such indexes that 0.3.0 had written to disk had their missing hit after the upgrade.

**Test.** `TextSearchTest.fieldSelectsExactlyTheValuesAtItsPath` and `onlyAnArrayIndexOrEscapeSequenceChangesTheTermVersion`.
