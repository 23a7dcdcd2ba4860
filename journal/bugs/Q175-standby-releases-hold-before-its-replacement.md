# Q175: a standby released a hold before it placed its replacement

**Found by** a reading of the code by a model.

**Symptom.** A hold is changed by placing another and releasing the first. A forced promotion between the standby's two changes left neither until the rejoin.

**Cause.** The standby applied the differences to its own properties first.

**Fix.** It applies removals last, unless the limit of holds refuses an addition.

**Tests.** In `StandbyLinkTest`: `standbyPlacesAHoldBeforeItReleasesTheOneThatItReplaces` and `standbyReplacesAHoldAtTheSizeLimit`.

**Cost.** None.
