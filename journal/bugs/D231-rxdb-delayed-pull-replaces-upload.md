# D231: a delayed pull leaves the RxDB helper with an outdated base

**Found by** an independent test, run by a model.

**Symptom.** The pull of revision 2 arrived after the upload of revision 3. The device then held revision 3 with the base 2, so a restore to revision 2 overwrote its edit.

**Cause.** The helper assumed that revisions arrive in their order. RxDB also delays a pull until its push has ended, and then stores it over the upload. Conversely, the response to an upload discarded the record of a pulled descendant.

**Fix.** The helper omits an ancestor of the base from a pull, and refuses RxDB's write of one. A new base retains the downloads that descend from it.

**Test.** `conformance/rxdb-purges.test.js`, for each of the three orders.

**Cost.** One more local read for each batch of pulled updates.
