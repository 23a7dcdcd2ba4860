# Rights in one partition

**Problem.** In the recommended layout, the staff of any clinic could read and delete every other clinic's patients.

| Option | Result |
|---|---|
| A list of members for each partition | 9,000 clinics exceed the 64 KiB of a metadata command |
| Filter the database's own routes by the caller's partitions | Not built. Every handler, count, sequence and score would need the filter, and a new route would leak by default |
| Role patterns, and authorize by the partition in the path | Built. Only routes below `_partition/{partition}` and `/{db}/{id}` can admit such a user, so a new route is closed by default |

`PartitionRightsTest` enumerates the routes: outside the partition each must refuse, inside none may return or change a foreign document, and none may let a reader write.

Two patterns such as `c-{partition}` and `c-{partition}-read` would give the readers of `a` write access to the partition `a-read`. They are refused.
The group is named `read_only_members`, because `readers` is CouchDB's former name for members, and objects that early releases stored may have it without any effect.

Server administrators are named in `node.yaml`, as in CouchDB. The role `_admin` in `_users` would have needed no restart, but sign-up services rely on its refusal.

**A leak that a review found.** A JSON index is not partitioned, and `_find` tested the user's selector before the partition. A regular expression that exceeded its cost limit on a foreign document
then gave 400, which confirmed a guess about it. The partition is now tested first. The duration of such a query still shows roughly how many entries of the shard are in its index range.
