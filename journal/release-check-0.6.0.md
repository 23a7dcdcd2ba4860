# Release check of 0.6.0

These ran once each on the final server code, at the same time on one machine with 32 cores, at a load average of up to 120. Models wrote the checkers, independently of the server.

| Check | Result |
|---|---|
| The 126 scripts of the bugs of 0.5.0 | 123 passed. [K5](bugs/K5-witness-rolls-back-with-data.md) shows. That of D24 reports its bug, but is itself wrong. One failed in its setup, and passed on the idle machine |
| Three recorded histories under faults, moves and promotions, and scripted requests, against the 205 promises of 0.5.0 | No wrong answer. 63 promises were checked, 118 in part, and 24 not. Two jobs failed, as described below |
| A rolling upgrade of two linked clusters from 0.5.0, with kills, a repository, promotions, a rollback and the raise | No violation in 4,932 writes, 403 purges and 383 orders |
| The archive, outside the checkout: 30,000 documents at 1,500 requests a second, and `verify` | No failed request, no wrong answer, and identical copies |

- A view answered 503 where the script expected another status. That job passed on the idle machine.
- After ten faults that ended with a kill of all nodes, orders were still `saved` at the timeout of 170 s. For most of that time they owed `erase_index` of the node with one worker,
  and then 113 of 114 became `erased` within 20 s. The load is the probable cause, but that job was not repeated on the idle machine.

An earlier run twice found one purged id in a segment of the id index. Both files were lost, but it is probably an accidental match: a segment's last separator is a prefix of a live id,
and is followed by a checksum whose first byte can complete another id. Both ids sorted near the end, as that separator does.

## Scenarios

Only `heal` and `failover` ran on the final server code.

| Scenario | Latest result |
|---|---|
| `faults`: plain, `--device-faults`, and `--rewrites --moves --overlaps` | One round of each, instead of ten, passed on `0618c72b` |
| `heal` | **Failed** its one run: read p99 exceeded 50 ms in 79 of 300 seconds of the split, and in 93 of 178 after the heal, up to 4.6 s. About 700 searches failed. It converged in 48 s. One run had passed on `0618c72b`, on another guest. Steal time was 11.5%, against 0.6% while the capacity was measured, so the host is the probable cause; a regression is not ruled out |
| `failover` | [Two of three](cost-of-0.6.0.md#failover) runs passed |
| `regions` | Only at the small size of `bin/test` |
