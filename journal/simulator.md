# The deterministic simulator

## Problem

The promises concern rare interleavings: a purge during a split, a crash between two syncs, a
message that arrives after its sender has given up. Tests on real processes reach a few of them per
second and cannot replay one.

## Choices

**Where to cut.** Simulating at `EventLoop`, `FileSystem` and `Network` runs the real store and
index, byte for byte. Replacing the store by a map would be cheaper, but two of the three defects
below involve it. With segments of 1 to 32 KB a seed costs 42 to 46 ms of one core; the same run
without indexes cost about 34 ms. HTTP and Raft stay out: they have their own tests, and neither
decides what a copy holds.

**The oracle.** A linearizability checker does not fit: conflicts are legal, and a request with a 5xx
answer may take effect at any later time. Reusing `Document.merge` as the model would share its
defects. Instead every body is unique, so the history can predict each revision id and keep the whole
tree without stemming. A revision has four times (saved, superseded, purged, descendant purged), and
each checker compares them with a request's start. The only subtle rule is which purge *may* remove a
revision; it is `DocumentHistory.mayRemove`.

**Faults per seed.** Each seed enables a random subset of the 16 fault kinds. With all of them on in
every run, a quorum would rarely exist.

**Mutations.** A switch in the server was ruled out. Source patches that are compiled in memory cost
about 1 s each, and fail loudly when the patched text changes. CI uses a scripted test for each rule,
because random detection takes from 1 to over 3,000 seeds and shifts with every change.

Removing pull before push breaks no promise: the receiver's registry check still drops the body.
Only the test that searches messages for the purged body notices. Its first two versions passed
without the rule, because a running copy remembers the digest that it replaced and never fetched.

## Defects found

| Rate | Defect | Fix |
|---|---|---|
| 1 in 12,000 seeds | A purge proposed a watermark, lost a race, and answered 201 with the remaining leaves. A paused copy applied the old proposal later, and the watermark removed writes that began after that answer (I4) | Such a purge answers 503 |
| 1 in 12,000 | A copy found a damaged record while it evaluated `_changes`, forgot the key, and advanced the token past a saved write (I3) | A copy whose integrity id changed declines the query |
| 29 of 30 scripted | A lagging copy held a stemmed ancestor of a leaf that was purged by an exact cover. It dropped that leaf after the cover had arrived, so no purge record erased the body (I15) | `Document.requiresErasureOf` |

For the first, making the earlier watermark durable before the answer looked better than a 503, but
is wrong: a watermark that no peer confirmed may stem from a stale state, and would remove conflicts
that were saved before the purge began. What remains is that a purge with a 5xx answer can apply its
watermark late.

Reading the model found a fourth, before the protocol was written: `stemVersion` is safe only if a
copy proposes on, and matches, synced states. The three-copy model test found nothing in 20,000
histories.

## False alarms

- Requests without a response after 60 s: a query waits that long for a message that was lost on a
  link that still answers pings. TCP would report a disconnect. The bound is now 3 minutes.
- A refused write that was stored (2 in 40,000): the simulated network delivered a duplicate to a
  restarted node, which had forgotten its refusal. TCP cannot do that, and `Network` now says so. A
  transport that resends would need a process id in each request.
- An external revision was accepted under a purged tombstone that had a child which no client had
  seen. That is legal, and the checker was wrong.
- An id remained in a segment although no copy had a leaf (1 in 12,000). A bypassed copy ran a create
  with an unknown outcome after the checker had listed the ids that must be gone. The checker now
  lists them anew for each search.

## The long run with moves

The first 225,000 seeds after moves were added had five failures. CI's few hundred seeds had shown none of them.

| Seed | Finding | Fix |
|---|---|---|
| 85039 | **A purge with `"*"` got 201 and was never stored** (I2). A stale copy proposed the watermark of an old epoch. The proposal's outcome was unknown, the quorum held that watermark from an earlier purge, and the copy took it for its own. The document had been created again since | Such covers count only if the quorum has no leaf and exactly that watermark. The remaining leaves of any purge come from the quorum |
| 19752, 128492 | A copy on an old disk released its link to a lost node, kept it released for that node's successor, and recovered from one peer (I3, I14) | A new placement generation during a recovery requires both rounds again |
| 23521 | The checker was wrong. A copy synced a write, then found the document's archive record damaged and wiped the document before the response | That disk counts. Two syncs are still required |
| 218480 | The checker was wrong. Both surviving holders had metadata from before a cut-over, so the successor could not have voted | The checker compares the cached placements |

## The long run for 0.2.0

Two of 210,000 seeds failed at commit 169f98e. Both were defects of the server, and no checker changed.

| Seed | Finding | Fix |
|---|---|---|
| 2216457 | A move never cut over (I6). A recovering copy took incarnation 3, which only the move's target recorded. It then lost its disk and took incarnation 2, because a recovery asks only the two peers. The target discarded every later response as stale | A holder answers the target's pulls only while it serves, when its peers have recorded its incarnation. The cut-over waits for that anyway |
| 2460028 | A copy had both peers expired (I13). One peer was expired and reseeded, and then the other was expired. A flipped bit destroyed the record that ended the first expiry, so the replay restored both expiries | On opening, two expired peers count as unreadable checkpoints and restart at sequence 0. The log's floor still forces a reseed where records are gone |

For the first, the target could have accepted a lower incarnation instead. That does not detect a number that a second
disk reuses, and it must stop at the cut-over, when the target starts to vote.

## Call ids of a restarted process

Seeds 4021113 and 4118798 at 59010a8 ended with a node that no peer answered. Its random first call id was less than 2^40 below the last one of its
predecessor, so peers took every request for a duplicate: 6e-8 for each restart of a worker. The window is now 2^24 calls, far more than a
duplicate can lag, which leaves 1e-12. Removing that rest needs a process id in each request.
