# The merge of a rejoin

**Problem.** Independent tests, run by models, lost data or undid a purge in eleven ways with one cut link, a forced promotion and a rejoin (D8 to D18).
The handover sent the rules first, submitted each leaf like a replicator's, ignored every refusal, and then erased the only other copy.

**Choice.** `HandoverMerge` is one function of both states, the rules and holds of both clusters, and the operator's decision. Each leaf is stored, recreated, superseded, purged or unresolved,
and a document with an unresolved leaf does not change. It takes the effect of covers, the test for a standing order and the new roots from `RestoreMerge`, and shares `LeafReplacement` with the held documents of a restore.

Only the choices were built, so the alternatives have no figures.

| Question | Rejected | Choice and reason |
|---|---|---|
| How is a leaf stored? | By admission, with a list of its refusals | As a merged state. Admission judges one leaf against a state that the earlier ones have changed (D11, D16), and grants exemptions (D13) |
| Is the standby's leaf a stemmed ancestor (J10), or a later write (D14)? | Compare versions, as copies do. That drops the new primary's edits. List every such document: local documents keep about four ancestors, so most would be listed | The promotion records the head of each copy. A document without a later sequence is a past state of the former primary, so versions are comparable. Only the others can be listed |
| Which holds and settings are unsent? | Add all that the new primary lacks, which restores those it released | The promotion records a digest of each, and the handover those that it has merged |
| A released rule that was not sent | Omit it: a restore would return the matches that were superseded. Add exemptions in a scan: a write between the scan and the rule would be dropped | A new order whose matches are deferred and never purged. Its Prepare excludes that race. The matches are then listed: at first they were kept without a word, but a client can send the order to the former primary after the promotion |
| A standing rule that was not sent | Only repeat it. The property test showed that this purges a corrected document to which a device has added its outdated revision | A dry run finds the matches first, and the merge removes those that have another leaf, as the order would have refused them |
| Where are the rules tested? | A scan of all rules for each batch, or a cache | Each copy returns the rules that concern the batch, and the digests of its unchanged documents. One copy that was not rebuilt thus suffices |
| Receipts | Merge their states, and then correct the position (R5) | Merge their values with a new position, so no reader sees the old one |
| A peer below level 6 | Keep the former merge for it | The former primary waits with its data. A promoted database refuses the first message of the handover of 0.5.0 |
| Fencing (J2) | A planned promotion first, which needs every node | The primary stops in `handing_over`, streams twice from a quorum, and tells the standby to continue. So a promotion whose command dies still ends |

A sequence is not quite a change: an order's audit stores documents again to erase their earlier records. On real processes, that made 2 of 12 random histories list a document although the new primary had no request. `PromotedRewrites` keeps the former sequences in memory.

The new primary serves meanwhile. Its copies refuse a result that would change a document under a hold, or remove a tree, of which the coordinator did not know.

## Limits

- If the new primary is lost between the end of the handover and that of the first copy, only a backup returns the database to service.
- A forced promotion waits up to 5 s for a primary that does not answer, and up to 20 s for one that answers but cannot send.
