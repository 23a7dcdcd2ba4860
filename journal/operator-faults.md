# Operator mistakes and reported state in `faults`

## Problem

`faults` passed on 0.2.0, although a purge could be undone. It had four gaps:

- Every disk fault replaced the content of one fixed path, on one node at a time.
- It used `status` and `/_up` to wait, and never compared them with the state that it had caused.
- The checkers permitted an unsaved child after a purge by revision, and the loss of a conflict after a purge without a verdict.
- No client sent erased content again under a new revision.

## Decision

The injector writes the true state of a node into the history, as a period. A request that lies entirely within a period must
agree with it. The new checks therefore need no timing assumption, and `bin/scenario check` repeats them from the file.

Stricter checkers alone did not find the unsaved child: nine random faults with 76,937 requests gave no violation of
`PURGED_TREE_NEVER_RETURNS` on 0.2.0. The fault `UNSAVED_CHANGES` builds that interleaving, with blocked links and kills.

## Results before the fixes

| Faults | Violations |
|---|---|
| Two unmounted directories, three former directories | 15 promises: 367 purged revisions, 77 missing saved writes, 19 reads by revoked users; `is_converged` and `is_safe` with two empty copies |
| Unsaved changes | 3 unsaved children returned, and 4 saved conflicts vanished. A first version reused purged ids, whose conflicts were all refused, and so missed the second case |
| Copied, swapped and unmounted directories, a stale `node.yaml`, a wrong `declare-lost`, with `--rewrites` | Only `ERASED_CONTENT_IS_SUPPRESSED`, once |

Not covered: a restore after a selector order, and a `node.yaml` all of whose peers were replaced.
