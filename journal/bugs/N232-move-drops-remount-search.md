# N232: a move ended the search of a remounted directory

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A directory with unacknowledged matches missed a selector order, and was remounted while its copy was the source of a move. 35 of 40 matches were served for good.

**Cause.** [The pending search](K7-remounted-directory-returns-unsaved-match.md) was an attribute of the source alone, which is dropped after the handover. A copy that was remounted after the cut-over did not even record one.

**Fix.** Each page names the fence number of its source's pending search. During a handover the target adopts it, and then searches its whole copy. An outgoing copy records a search when its target knows a later incarnation.

**Cost** (reasoned). Four bytes in each page. After such a move, each document of the shard is tested against the entries once.

**Test.** `LateWriteTest.unsavedMatchOnTheRemountedSourceOfAMoveStaysErased`, with the remount before and after the cut-over.
