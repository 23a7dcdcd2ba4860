# Stemming without false conflicts

## Problem

A hot document passes `revs_limit` within a short split. The cut-off copy's leaf is then an ancestor
that no history names. It would return as a conflict, and outlive a purge of the tip. An update must
also cost the same at any history length: 1,000 ancestors are 16 KB, ten times the mean document.

## Options, all judged on paper

| Option | Result |
|---|---|
| Keep all history | Exact, but 16 B per update forever: 690 MB a day for a document at 500 updates/s. An exact cover of its ancestors is as large. |
| Keep history until both peers are past it | An old disk or a delayed message still brings an older leaf, after the history is gone. |
| Branch ids with run lengths | Two children of one parent, made on two sides of a split, both inherit the branch id. Telling them apart needs relabelling, and a mistake drops a saved write. |
| A version per document and a stem version | Chosen. |

## Why the version works

Every edit is admitted by two copies with equal state. So a leaf that was ever on two copies is in
the state behind every later edit, or was superseded. A leaf that is far older than a state, and
absent from it, was superseded or never saved, and may be dropped. The stem version rises only when
history is really dropped, so all other documents merge exactly as in CouchDB.

Three wrong turns:

- With a plain threshold, a leaf can be accepted by a copy just before a concurrent edit raises the
  threshold past it. Any threshold has that boundary. So a leaf that joins a state takes that
  state's version, and such a merge is no acknowledgement until both holders have the same version.
- An unsaved child of an old conflict leaf was dropped by the threshold, while it removed its parent
  as an ancestor: both vanished. A leaf that descends from a leaf of the other state is now exempt.
- A randomized three-copy model showed that two copies could run many *unsynced* versions ahead, one
  could lose them in a crash and save another write at a low version, and the first copy's stem
  version would drop it. An edit now builds only on a synced state.

## Constant update cost

A leaf holds its latest ancestors inline. Every 32 edits they move to an archive, which storage
writes only when it changes and loads only on request. That is about 256 B inline plus 512 B
amortized for each update of a document with 1,000 ancestors, against 16 KB.
