# Keeping the purges of a deleted database

## Problem

Deleting a database erased its registry. After creating the name again, a device pushed the purged revisions back.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep the name, and refuse to create it again | Safe, but the only way on would be to erase the purges |
| Each copy drops its leaves in place | Merges only add, so a lagging peer would send them back. It needs a new rule in every merge path |
| Keep the whole database hidden | The deletion would erase nothing |
| Copy the registry to a new hidden database, as a restore does | Chosen. Replication, moves and erasure apply unchanged, and a creation is a rename. It costs a scan, and the deletion needs a quorum of each shard |

## Races

- A restore freezes every member. A deletion must work with a node down, so copies of `_deleting/` also refuse
  proposals and merges. A purge can then be on one frozen copy and complete later on the unreachable one,
  where a barrier would miss it. So each frozen copy is scanned.
- A second deletion makes a new hidden database, so change tokens and `instance_start_time` never repeat.
- Unfinished orders are copied, and resume in the hidden database. It is read-only while it is filled or read.
- A restore under another name keeps the retained registry, or the old name could be created without it.

A trailing slash cannot be refused, although an empty document id produces it: PouchDB deletes a database that way.
