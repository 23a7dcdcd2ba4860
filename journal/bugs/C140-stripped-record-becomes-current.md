# C140: a copy finished its recovery without some bodies

**Found by** a reading of the code by a model.

**Symptom.** After the loss of a segment, a copy recovered and served, and then reported a second loss when the rewrite reached certain records. Another disk loss in between needed `accept-loss`.

**Cause.** The lost segment held the copies that compaction had made, so replay made their stripped originals current. Those have the right digest and no body, so the recovery did not fetch them.

**Fix.** After any loss, the start verifies every current record, and forgets the keys and purge records that are not intact. That replaces the second pass, which only looked for missing parts.

**Cost.** A start that lost only the end of its log now also reads the whole log (reasoned, not measured).

**Test.** `StrippedSegmentTest.startAfterALostSegmentKeepsNoKeyWhoseBodyIsStripped` failed on all 6 seeds.
