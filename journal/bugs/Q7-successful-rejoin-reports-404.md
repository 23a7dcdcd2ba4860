# Q7: A successful `standby rejoin` exited with "Database does not exist"

**Found by** an independent test, run by a model.

**Symptom.** The command that resolved the last document took effect, and answered 404.

**Cause.** `LinkSession.changeState` looked up the former primary by id, after the command had replaced it.

**Fix.** It returns the standby that took its place.

**Test.** `StandbyLinkTest.rejoinThatResolvesTheLastDocumentSucceedsAtItsFirstAttempt`

**Cost.** None.
