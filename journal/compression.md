# Compression of documents

**Problem.** In steady state the log held about 2.1 bytes for each JSON byte, against a target of 1.3 with the index. The CPU target is 65 us for each request.

## Codec

Each record is compressed alone, because the eraser overwrites single records, and without a dictionary, whose text no purge would reach.
20,000 bodies of 1.5 kB, one thread on a busy machine, best of four passes:

| Zstandard level | Size: workload, English prose | Compress us | Decompress us |
|---|---|---|---|
| -1 | 78%, 75% | 8.0 | 2.1 |
| **1** | 57%, 55% | 11.6 | 5.1 |
| 1, with a tiny hash table | 60%, 59% | 12.4 | 4.3 |
| 3 | 57%, 54% | 15.2 | 5.8 |

## When

Three nodes of 2 workers, 300,000 documents (450 MB), the plain workload at 16,300 requests/s after 45 s of a closed loop. The three variants ran at the same time on 10 cores each
of one machine, twice, for 12 measured seconds. Sizes and rates are those of one node, whose clients wrote about 5.9 MB/s.

| Compressed records | Log MB after the load | In steady state | Commits MB/s | CPU us per request | Load s |
|---|---|---|---|---|---|
| None | 503 | 904-915 | 11.6-11.9 | 242 | 11-12 |
| A key's first, and compaction's copies (commit `f202876d`) | 322 | 629-635 | 17.4-18.6 | 240-241 | 15-16 |
| All, at the commit | 322 | 572-586 | 8.0-8.4 | 257-270 | 15-16 |

The closed loops of that run were useless, with write p99 of 1 to 3 s in every variant, probably because nine nodes shared one disk. In profiles of other closed loops, the second variant cost 11 us of 111.

**Wrong guess.** The second variant was the first default, on an estimate of 4 us. It also wrote the most: the obsolete bytes that trigger compaction are a share of the compressed live bytes,
and uncompressed updates use them up sooner. Compression at compaction alone was not measured, because a log would reach its uncompressed peak before the first pass.

**Chosen.** All records, but only while the logs exceed half of the memory. Below that, the saved space prevents no disk read, and CPU is the limit.
That break-even is reasoned, not measured. Compaction compresses older records at up to 8 MiB/s, because each one lowers the live bytes and so raises its own pressure.

## Traps

- Memory limits use the size of a record. Two flag bits bound its expansion, and records that need a reservation are never compressed.
- A search of the files for purged text would find nothing in a frame. `FileText` decodes every complete frame, and `CompressionTest` shows that it finds a document that was not purged.
  It cannot decode a partly overwritten frame, so the tests of such remains run without compression.
