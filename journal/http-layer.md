# The HTTP layer

## Problem

Document reads and writes are 98% of the traffic. The budget for HTTP, beyond the system calls, is
about 3 us per read and 6 us per write of 1.5 KB.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Threads | Connections run on the workers' loops. A request moves to its shard's worker and back, or stays if that is the same loop. Bodies over 64 KiB and gzip bodies are parsed on a background thread | Separate HTTP threads: every request would cross threads twice |
| Request parsing | Netty's decoder | A parser of our own could save at most the decoder's 0.8 to 1.2 us, and framing errors are a security risk |
| Response encoding | Head and body in one buffer, written once | Netty's encoder builds a header map first (not measured) |
| JSON | A validating scanner that reports offsets; the body is copied once | Jackson accepts unpaired surrogate escapes and some invalid UTF-8 in skipped strings, so it needs a second pass (not measured) |
| Whitespace | Removed, in a second pass that runs only if there is any | Keeping it: formatting would change the revision, and a line break would corrupt a continuous feed |
| Pipelining | One request of a connection at a time | Concurrent requests: a read could overtake the write before it |
| Streams | The server pulls each chunk from a `BodySource` | A push interface needs its own writability protocol, and renders batches earlier than it can send them, which widens the window between a purge check and the bytes leaving |
| Unknown outcome in a batch | 503 for the whole request | 201 with an error row: clients treat such a row as "not stored" |

## Measurements

One loop, 72 closed-loop connections on loopback, five request headers, a 1,442-byte document, and a
stub service that completes in a later task of the same loop. User CPU time of the loop's thread per
request, in runs of 2 or 3 s after warm-up, on a 32-core AMD EPYC with a load average of about 10.

| Server | GET | PUT | Allocation (GET, PUT) |
|---|---|---|---|
| Fixed response, no parsing | 0.9 us | 0.7 to 1.2 us | 0.2 KB, 0.2 KB |
| Fixed response after Netty's decoder | 1.6 to 1.8 us | 1.8 to 2.5 us | 1.4 KB, 2.1 KB |
| The whole layer | 3.8 to 4.3 us | 6.5 to 7.4 us | 5.1 KB, 7.9 KB |
| The same, with headers written directly to the buffer | 3.3 to 4.7 us | 7.3 to 7.8 us | 4.5 KB, 7.4 KB |

Above the first row, the layer costs about 3.2 us per read and 6 us per write. Kernel time was 7 to
12 us per request in every row, so the system calls are the larger cost. The hand-off between two
loops is not in these figures.

The guess that the `StringBuilder` for the head mattered was not confirmed: the last row is within
the noise, and the change was dropped.

Under the main workload the caches are cold, and allocation counts for more. Rendering the head and the document into reused memory on the
connection's loop saves 2.3 KB of 22 KB per request, and 2% of the cluster's CPU in a paired run (`garbage-collector.md` has the method).

## Not yet tried


- Flushing responses once per loop iteration, which helps only clients that pipeline.
