# A recorded bound for stemmed ancestors

## Problem

A purge cannot cover ancestors that stemming has discarded. Release 0.4.0 inferred them from gaps between the generations of covers, and assumed that no
leaf is one. A device could make such an ancestor a leaf, and then push another (G1). The covers of another branch could fill a gap (N190, N293, N390).

## Options, judged on paper

| Option | Result |
|---|---|
| Keep a hash of every stemmed revision | Exact, but [unbounded](stemming.md) |
| One bound, with no exemption | Refuses every edit of a short branch that outlives a long one |
| The purge marks the remaining leaves | A leaf on a copy that missed the purge has no mark, so it fails open |
| The covers list the remaining leaves | Earlier purges have no list, so all edits of their remaining branches would be refused |
| **The purge records a gap, and a leaf whether its fork was seen** | Chosen |

An edit of a leaf with a seen fork stores its generation and the number of gaps above it. Conflicts from there on are admitted until another gap appears.
The samples of stemmed ancestors stay: they are recorded facts, and without them [a device that is far behind](bugs/N35-purged-conflict-refuses-device-edit.md) is refused.

Three limits keep ordinary edits working:

- A history that a client sends shorter than `_revs_limit` does not count as stemmed. Otherwise the purge of an imported `7-x` would refuse every edit of `3-a`.
- Every revision that an earlier format purged by name counts as a gap, but only in a document with a stem version. Exports have always carried that version.
- A device may always delete a leaf with an empty tombstone.

Markers have their own types now. Those of formats 3 and 4 cannot be converted, because they look like covers and data files hold their digests.

## Results

Three nodes, 1,400 documents, `_revs_limit` 5, and random pushes, purges and three restores; one run of each with the same seed. The histories diverge after the first different answer.

| | 0.4.0 | Recorded bound |
|---|---|---|
| Documents with a returned ancestor | 1 | 0 |
| Refused pushes, including those of purged revisions | 14,884 of 36,135 | 15,106 of 36,040 |
| Output lines of the restores, about one for each listed document | 10, 10, 8 | 19, 52, 18 |

`AncestryBoundTest` passes 150,000 random histories. Its first checker failed at seed 13,150, wrongly: a later backup held an ancestor that the purge had reported as a remaining leaf.
20,000 random states that 0.4.0 encoded keep their digests, their unresolved leaves, and their verdicts on a child of each leaf.

A leaf that an earlier release stored [counts as unseen below a stemmed history](bugs/G1-device-returns-stemmed-ancestor.md).
