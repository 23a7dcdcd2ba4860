# Searches on large indexes

## Problem

On [60 nodes with 401M documents](sixty-nodes-0.3.0.md), the closed loop had a median search of 8.4 s while reads were fast.
At 380,000 requests/s, each worker must answer about 1,250 searches a second on up to 6.2M documents.

## Reproduction

Three nodes with one worker each and one shard of 6M documents: `bin/purgedb bench --shards 1 --documents 6000000 --body-size 150 --query-factor 20`.
One copy answers all searches. For a slow machine, each node shares one core with a busy loop. Each cell is one run of 15 s.

| Machine | | Before | After |
|---|---|--:|--:|
| Ten cores, 512 connections | Searches/s | 3,360 | 3,780 |
| | Index CPU per search | 104 us | 50 us |
| Half a core per node, 2,048 connections | Searches/s | 466 | 1,190 |
| | Median search, median read | 4.2 s, 9 ms | 1.5 s, 11 ms |

The comparison favours the new build. Its index had been rewritten from five segments into three, and in the old build's slow run,
flushes and merges took 18% of the node. The same search costs 23 us on 167,000 documents of 1.5 KB.

**The first guess, that the size of the index alone explains it, was wrong:** a healthy worker had almost three times the required rate.
The symptom needs a slow machine. None of the fixes has run on 60 nodes.

## Causes

| Cause | Change | Evidence |
|---|---|---|
| After 3 s every call was hedged, outside the budget. Once all copies had that backlog, each search ran three times and kept it there | A node that delivers answers that late gets only budgeted hedges | `ShardRouterTest`: 3.0 times the calls before, under 1.1 after. Not in the table above |
| `rare AND frequent` copied and verified the whole frequent list, up to 512 KiB. That exceeded the loop's budget, so the search cloned the live bitmaps and moved to another thread | Long lists have a table of pages with their own checksums | A third of the search CPU was on other threads |
| A search that yielded kept one of eight permits in the loop's queue, so a pass of that queue ran at most eight quanta of searches. The others waited where the scheduler saw no delay | It yields before it takes a permit | By the code; measured only together with the pages |
| With several replica sets every copy is searched, but two of three merged eight segments at a time | An index with frequent searches merges four | Not measured |
| By calculation, the Bloom filter passed up to 3% of absent words | The registry's filter, at 0.2% | Not measured by itself |

The page table follows the unchanged list, so merges read as before, and segments of version 2 need no conversion.

## What remains

An exact count must test each match against the live bitmap, so the cost grows with the matches of the first clause. Each segment
with the word adds about 5 us. Bitmaps of frequent words on the heap would save the page reads, at about 37 B for each document of 1.5 KB.
The clauses of a conjunction are not reordered by frequency.
