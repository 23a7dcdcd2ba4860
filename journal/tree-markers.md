# A tree records its root or its creation token only when it needs one

## The problem

A purge of a whole id leaves only an epoch and a generation. Three bugs came from that: a restore could not relate the purge to a stemmed backup ([N410](bugs/N410-keep-returns-purged-content.md))
or to a document that 0.5.0 had kept ([D318](bugs/D318-document-kept-by-earlier-release.md)), and a device could not relate it to its unanswered creation ([D156](bugs/D156-rxdb-removes-unanswered-creation.md)).

## Options

The sizes are from the encodings. Only the last option was built.

| Option | Cost | Decision |
|---|---|---|
| A root hash in every leaf, which every purge records, as the design review proposed | 5 bytes per leaf, or 6 GB for three copies of 400M documents; a SHA-256 per creation; about 12 bytes per purge, without bound for an id that is purged repeatedly | Rejected |
| New leaf fields, only where needed | None for an ordinary document | Rejected: a standby on 0.6.0 could not decode such a leaf, and the link has no negotiation of formats |
| A third range of the existing root hash, set only where needed | None for an ordinary document; 5 bytes per marked leaf, and about 12 at its purge | Chosen |

## The design

- `TreeMarkers` are root hashes below 2^30. A leaf gets the hash of its creation token, or else that of its root when stemming first removes one, after over `_revs_limit` edits.
- Inheritance, and the record of a removed root at a purge, already existed. The mutation's tag says whether to mark, so all copies compute the same state, and an ordinary proposal keeps its size.
- For D318, a purge records the root of a tree that starts above generation 1, as every kept tree does. A restore recomputes that root from the backup's content.
  Recording it at each purge would grow the covers of a recreated id forever. A tree of 0.5.0 is the first one that this release purges, so an id gets at most one such record.

## What remains

- A tree has one marker, so one with a token gets none for its root. A 30-bit marker matches an unrelated root with a probability of 1e-9.
- A device that lacks the root shares no revision with a stemmed backup.
- [D260](bugs/D260-kept-root-identity.md) needs a hash of each branch.
