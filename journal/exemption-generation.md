# An exemption records the revision that was still a leaf

**Problem.** An exemption first named the generation of the admitted match, and a branch inherited it only from there on. So after a release, the second
of two concurrent matching edits of one leaf got 403, as did a second matching root. Release 0.4.0 stored both. `SuppressionTest` showed it.

**Change.** The exemption names the generation of the leaf that the match extended, or 0 if the document had none. A sibling then inherits it.
That admits nothing new, because the sibling would have been accepted had it arrived first. The executable model of the design passed seeds 0 to 199,999 with this change.

**What remains (K21).** A write that matches no rule records nothing. If it supersedes a leaf, or creates a document, a later matching sibling gets 403, because
no stored fact shows that the fork followed the release.

| Option, none built | Cost |
|---|---|
| An exemption for every released rule in every new leaf | 15 B for each released order, in each document |
| A count of releases in each generation of a leaf | Releases need one order in each shard, which must survive restores that merge the rules of two databases |
