# JavaScript functions and views

Most CouchDB applications have views and validation functions, and could not move. A view must obey the promises of every other index, and a function must not be able to harm a node.

## The engine

| Option | Result | Decision |
|---|---|---|
| Rhino 1.9.2, which the plan chose for its 7 to 8 µs per document | Wrong results without an error: `const x = i * 2` in a loop gave `0,0,0`, closures over `for (let i ...)` gave `3,3,3`, and `let x;` kept the previous iteration's value. `for (const x of ...)`, `class` and `f(...args)` do not parse | Rejected |
| V8 through Javet | Not measured: its Java library did not resolve | |
| GraalJS 25.0.5 as an interpreter | 7 to 8 µs to parse a document of 1.3 kB and serialize one row, and 19 µs in the first 50,000 calls. 1.4 s to start; 2 to 4 ms for a context. Adds 62 MB of libraries | Chosen |

A context for each document would cost 300 times the call. So a context serves one function of one database, and each call evaluates the source again and deletes new globals (2 µs).
A call that changes a built-in object is the last of its context; see [N510](bugs/N510-state-between-function-calls.md), which is later than the measurements below.

## Sources in the metadata

The plan stored only a hash there. An index would then need a quorum read of another shard to advance its purge checkpoint, and an erasure would wait for that shard.
So the definition holds the source, and a command with scripts may have 320 KiB. The cost is that sources count towards the metadata's 8 MiB, which 10,000 databases with views can exhaust.

## Rows

An index in term order had one term for each document, whose rank was its document number. A view gives each row a number, and links the rows of an ordinal in memory.
Segment files, merges, erasure and the audit stayed as they were, and `total_rows`, `offset` and `_count` are counts of bits.

Reductions in the segment files would hold purged values and be wrong after any removal, which the engine never writes. A cache in memory needs no invalidation:
rows only die, so the number of live rows in a range identifies its state.

## A map function that exceeds a limit

Omitting the document would make copies differ, since the limit depends on the machine. Stopping the index would pin the purge log and delay receipts.
The document gets a failure term instead, and queries fail while one is live. After two failures a copy maps nothing further, since each costs 5 s; it is rebuilt when they are gone.

## Measurements

`conformance/view-benchmark.js`, one node of each database with `q=8` on the same 8 cores of an otherwise busy machine, one client, documents of 1.4 kB. PurgeDB's first round includes starting and warming up the child JVMs.
Milliseconds for PurgeDB and CouchDB 3.3.1; queries are medians of 150. No echo control or steal time was recorded.

| Documents, round | Build | One key | 100 rows | With documents | Sum of 1% | 100 sums |
|---|--:|--:|--:|--:|--:|--:|
| 200,000, 1 | 8,413; 25,325 | 5.9; 7.2 | 5.1; 8.5 | 8.9; 84 | 6.3; 6.8 | 15; 80 |
| 200,000, 2 (a time limit ended round 3) | 3,386; 26,670 | 2.9; 7.4 | 2.8; 10.0 | 7.1; 73 | 5.3; 10.4 | 14; 79 |
| 100,000, 1 | 5,213; 9,121 | 3.6; 5.1 | 4.1; 6.2 | 6.3; 68 | 5.4; 5.4 | 12; 48 |
| 100,000, 2 | 1,516; 8,546 | 2.0; 6.0 | 2.4; 6.6 | 4.2; 65 | 3.0; 4.6 | 11; 48 |
| 100,000, 3 | 1,479; 7,846 | 1.1; 4.2 | 1.4; 5.5 | 3.9; 64 | 2.6; 4.7 | 11; 48 |

## Wrong guesses

- That a feed's rows have the bodies of conflicts. The comparison with CouchDB found that a filter saw empty ones.
- That only a deliberate change of a built-in object carries data between documents. An independent test found purged text in other rows, through `RegExp.$1`.
- That Fauxton's login needs an anonymous `GET /`. It logs in without that; saving failed, on the parameter `conflicts` of its `PUT`.

## Not built

Nouveau index functions, `_db_updates`, and revision ids of any text. A revision is 128 bits in every cover and history, so arbitrary text needs a new format of all of them.
