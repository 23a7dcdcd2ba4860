# M130: one value that `_sum` cannot add fails every group

**Found by** a comparison with CouchDB 3.3.1, run by a model.

**Symptom.** One document without the emitted member made each query that reached its row answer 400. CouchDB returns the other groups, and an error as the value of that one.

**Cause.** The reducer threw.

**Fix.** From feature level 6, the partial result of such a group is a marker, which becomes the error object.

**Not changed.** A reduce function that throws still fails the query. In CouchDB the call returns `null`, which the next call takes as a value, so the result depends on the layout of its files, and can be a wrong total without an error.
A map function may also [still change its argument](Q15-sum-drops-rows.md).

**Cost.** A client that relied on the 400 must test the value.

**Tests.** `ViewRoutesTest.valueThatCannotBeAddedFailsOnlyItsGroup`; `conformance/views.test.js`.
