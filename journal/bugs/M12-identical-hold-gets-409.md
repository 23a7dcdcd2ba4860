# M12: A repeated PUT of the same hold gets 409 "Another legal hold has this name"

**Found by** an independent test, run by a model. It needs a fault.

**Cause and fix.** It shares both with other bugs: [three faults in the placement of a legal hold](M11-legal-hold-scope-and-repetition.md).
