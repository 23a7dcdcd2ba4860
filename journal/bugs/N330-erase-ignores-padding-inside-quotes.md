# N330: `erase` ignored the padding inside the quotes of a line

**Found by** an independent test of the fix of [N233](N233-erase-skips-invisible-id.md), run by a model, as a lead.

**Symptom.** A line of U+0001 in quotes was skipped although that id existed, and the command succeeded. The line `"p1 "` selected `p1`, even if `p1 ` existed too.

**Cause.** A line had two candidates: its text, and its text without any padding.

**Fix.** The text inside the quotes is a third candidate, also for a row that looks blank. If several are ids, the file is refused unless it lists each.

**Cost** (reasoned). One more id in the preview for such a line.

**Tests.** `IdListFileTest.refusesAQuotedBlankRowThatIsAKnownId` and `retainsPaddingInsideQuotesIfItIsPartOfAKnownId`.
