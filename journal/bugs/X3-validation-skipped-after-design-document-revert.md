# X3: A design document that goes from A to B to A gets 201 while its validation is not in effect

**Found by** an independent test, run by a model. It needs plain use.

**Cause and fix.** It shares both with other bugs: [A design document got 201 while its validation was not in effect](X2-X3-design-edit-acknowledged-from-cache.md).

**Test.** `DesignFenceTest`.
