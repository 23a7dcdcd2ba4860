# Sixty nodes with 0.5.0, on data larger than the page cache

**Question.** Do the latency targets hold at 163,000 requests/s on data larger than memory, through the loss of a node, and the split and heal of a zone?

Three nodes on one machine cannot answer it. They share one disk, no request is forwarded, and a search visits one replica set instead of twenty.
The last run on sixty nodes had [4M documents, all cached](sixty-nodes-0.3.0.md).

These limits were fixed before the run. A failed request counts as over the limit.

| Phase | p99 limits, ms |
|---|---|
| Healthy | Read 15, write 25, purge 50, `_changes` 50, search 250. The limits of `cold` are 25 for reads and 50 for writes |
| Loss of a node, split and heal | Read 50 in every second; write, purge and search 100; no failure on the majority side |

**Plan.** Sixty servers in three zones, as many `clinical` documents of 1.5 KB as the disks and the time permit, and a page cache of a fifth of each node's files.
The generators check every answer. A bare echo between the same machines and their steal time are the control. `verify` compares all copies at the end.

## Result

The targets were missed, with 100M `clinical` documents at 163,000 requests/s. About 80% of the global searches got 503, with a p99 of 15 to 30 s.
They collapsed already at 480 searches a second with all data cached. Read p99 was about 180 ms, and no answer was wrong.
The control without searches is void, and `verify` did not finish. The cause is not established.
