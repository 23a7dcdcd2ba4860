# Read repairs beside a slow copy

On 60 machines, two splits collapsed when one of a shard's two remaining copies lost half of its CPU (`sixty-nodes-0.3.0.md`). Quorum reads grew from 70 B
to 2 or 3 KB per message.

## Reproducing it

Each attempt has one copy cut off, and reads a document that is updated continuously.

| Attempt | Result before the fix |
|---|---|
| Three processes at 20,000 requests/s, one stopped for 60 of every 120 ms | No storm: read p99 91 ms, no failure |
| Simulator: pauses alone, or 50 ms of latency alone, with one coordinator | No storm: 70 to 490 B per read. The second round settles the mismatches |
| Simulator: 20 ms of latency and pauses, updates through both copies, and a coordinator without a copy | 5,481 B per read in one seed, and failed reads in the other seven |

The last is `RepairStormTest`. After 40 ms of silence a coordinator left the copy that it had forwarded to and read directly, although no other quorum existed.
Its responses came from different moments and differed, so each read started a repair with full histories. The next silence abandoned that repair for another.

## The fix

- A request waits for a silent copy without which there is no quorum, until that copy is unreachable.
- The reads of one key and work class share repairs. A read takes only the result of a repair that started after it, so it waits for at most two.

Together they give 700 to 760 B per read and no failure. They were not measured separately. Sharing every quorum read of a key was not built: it would add up to
one round trip to the hottest reads of a healthy cluster.
