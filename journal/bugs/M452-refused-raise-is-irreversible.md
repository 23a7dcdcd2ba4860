# M452: a raise answered 409 although it had ended the rollback

**Found by** an independent test on real processes, run by a model.

**Symptom.** A node of 0.5.0 was added during `feature-level --raise`. The raise answered 409, but the other nodes had stored level 6, and refused that node.

**Cause.** The check after the members had stored the level used the same definite refusal as the check before.

**Fix.** It answers 503, and says to upgrade that node, repeat the raise and roll no node back.

**Cost.** None.

**Test.** `FeatureLevelTest.nodeOfAnEarlierReleaseThatJoinsDuringARaiseCausesNoDefiniteRefusal`. It tests only that check, because the simulator runs one release.
