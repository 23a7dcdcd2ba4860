# X16: A user's own edit defeated its demotion or deletion

**Found by** an independent test, run by a model.

**Symptom.** A user added `surviving_rev` to its document, or padded it to the size limit. An administrator's client that wrote the document back then got 409 or 413, or replicated a tombstone that did not lock the user out.

**Cause.** Live revisions stored the members that only tombstones may have, and clients copy them into the tombstone. The administrator had the user's size limit, which the server's own members could exceed.

**Fix.** A live edit drops those members. For documents that already have them, a deletion ignores a survivor that it copied from its parent, and a tombstone that names its own ancestor is final.
The administrator may rewrite an existing user with eight times the size.

**Cost.** None.

**Test.** `OwnUserEditTest`.
