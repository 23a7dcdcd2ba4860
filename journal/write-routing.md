# Who admits a write

## Problem

The first design forwards every write to the document's first reachable copy, which serializes
it. On three nodes, two of three writes then pay one more round trip and one more transfer of the
body, and the coordinator has to bypass a slow first copy, which opens the late-execution hazards.
Two copies must also agree before anything is stored.

## Options

1. **Quorum read, then store.** Two round trips for each write. Rejected on paper.
2. **The check rides on the store message, and the peer answers after its sync.** The admitting copy
   may store only after that answer, so a write waits for two commits in sequence, and a hot key is
   locked for a whole commit. With Zipfian keys (exponent 1), 40,000 writes/s and a 2 ms commit, the
   estimate was that 24% of the reads meet a write in flight, and all of them would see a mismatch.
3. **As 2, with an interim answer before the sync.** All three copies apply the write within one
   round trip and sync in parallel. It costs one small extra message, which shares a system call
   with others. Chosen.

With option 3 the write is a compare-and-set on the digest. If a copy also refuses a peer's proposal
while its own is in flight, at most one of two concurrent proposals finds a peer, whichever copies
they start on. The first copy is then not needed for correctness, so the coordinator's own copy
admits the write (`WriteRouting.LOCAL_COPY`). `FIRST_COPY` remains as a switch.

The expected saving did not show. On three nodes and 32 cores, three runs each, `LOCAL_COPY` took 89 to 102 µs per request and
`FIRST_COPY` 89 to 105.

## Holes found on the way

- **A duplicated proposal.** A peer refuses a proposal, the client gets 409, and a duplicate is
  accepted later: a 4xx with something stored. `Rpc` now runs a request at most once.
- **A retried create.** After an unknown outcome, the retry looks for its own revision in the tree.
  The first version accepted any matching revision, so "create X, delete, create X again" could
  answer 201 with the old root. The match now has to extend the state that the request assumed.
- **Unsynced run-ahead.** See `stemming.md`.

## A cost that remains

A create of an id that was purged or deleted earlier, in flight at the moment that its copy fails,
answers 503. The retry cannot tell old covers from a purge of what the first attempt stored.
