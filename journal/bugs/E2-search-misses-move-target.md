# The search for late leaves missed the target of a move

## Found by

An independent test of topology changes on real processes, run by a model.

## Symptom

An unacknowledged matching write reached only the source of a move and, by the pre-copy, its target. The source was lost. After `erased`, every node
served the document.

## Cause

`LateLeafPurger` reads the copies of the placement, and `DatabaseAudit` took one successful search as final.

## Fix

The audit keeps the placement that each search covered. The search counts only if the database had no move then, and its generations are those under
which the audit ends. Otherwise it runs again after the moves, and the audit of the bytes starts again.

## Cost

Reasoned, not measured: a selector order that overlaps a move needs a second search and a second rewrite.

## Test

`OrderEvidenceTest.orderSearchesTheTargetOfAMove`
