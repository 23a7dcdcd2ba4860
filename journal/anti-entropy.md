# One state, one merge, and pull-only anti-entropy

## The registry is part of the document's state

The first design has three structures: revision trees, a purge log, and a registry on disk behind
a filter. Keeping the covers in the same record and index slot as the leaves gives one merge
function, one digest for quorum reads, and no second lookup on a write. A wholly purged document is
an entry with covers and no leaves. It also has an update sequence, so the ordinary change scan
carries covers too, and a reseed is that scan restricted to entries with covers.

The cost is memory: a purged key keeps its index slot, as much as a live key takes, where a filter
would take about 2 B. The alternative is to spill old entries to sorted files; it is not built.

## Pull instead of push

The first design has the source pull the target's purges, push its own, and push documents, with
cursors at the receiver. Every step already needs the receiver's cursor, so the receiver drives the
round here. "Pull the target's purges before pushing" becomes per document: the fetch request
carries the target's covers, and the source applies them before it reads the body. The same round
serves as the barrier and as the sync of a recovery.

## Sequences carry the incarnation

With the incarnation in the upper bits, a rolled-back copy's new sequences exceed all that it issued
before, so cursors, change tokens and index positions need no repair in the common case. One case
needs a reset: disk D is rolled back, runs as incarnation 2, and then D's newer state is restored.
Its tail lies below a cursor from incarnation 2. A peer therefore resets a cursor whose incarnation
is newer than the base of the new one, and whenever it missed an incarnation.

## A hole in the first design: when may an empty copy serve?

"Two copies that confirm a shard's creation may start it" does not say how a copy tells a new shard
from a lost disk. Here a store keeps a horizon, a metadata version at or above all that the node has
seen. After any break in continuity the horizon is unknown until a linearizable read of the
metadata. Only a database newer than the horizon starts empty; every other missing copy recovers.
