# Indexes on array elements, and aggregates

## Problem

FHIR resources keep identifiers in arrays, so `$elemMatch` scanned the database. A report had to page all its documents to the client.

## Array elements

| Option | Result |
|---|---|
| Several entries for each document in the ordered index | Serves ranges too. But that index numbers documents by their single term, and `_find` would have to remove repetitions across pages, and handle entries that move |
| **Hashed values as words of the text engine** | Equality only. Results are in key order, which no update changes, so paging is exact with no further state. A partition reads only its own postings, and a worker needs one lookup for all its shards |

Key order is also shard order, so a result of many pages makes each worker read a page, although only the lowest shards' rows are used. Identifiers have few matches, so this was accepted.

## Aggregates

A worker lists the candidate ordinals of each copy, adds those that changed meanwhile, and reads each document once. Paging in index order, as `_find` does,
would count a document twice or never if an update moved its entry. Rounds with a cursor would remove the limit of 50 s, but ordinals are local to a copy,
and a cursor by key would list all candidates again in each round.

Sums are decimal, so fees add up exactly, and rounded to 34 digits, so that `1e999999 + 0.1` takes no megabyte.

## Measurements

Three nodes of one worker on a busy machine, 100,000 cached documents in 180 partitions; medians of 15 requests, and of 3 for the last.

| Request | Documents read | Latency |
|---|--:|--:|
| `$elemMatch` on system and value | 1 | 4 ms |
| Monthly sums of one partition | 556 | 15 to 18 ms |
| The same for the database | 100,000 | 1.1 s |
