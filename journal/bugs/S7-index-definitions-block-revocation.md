# One database fills the metadata

**Found by** an independent test of access control, run by a model.

**Symptom.** The admin of one database defined 8 MiB of indexes. New databases and longer `_security` objects of other databases then got 413.

**Cause.** The only limit was that of the whole state, and it also applied to revocations, node changes and restores.

**Fix.** `MetadataLimits` allows each database 256 indexes with 256 KiB of definitions. New databases, indexes and consumers stop at 8 MiB, and restores and settings over 1 KiB at 12 MiB. Smaller settings, node changes and anything that does not grow always fit. Proposals have a new operation type, so that older log entries keep their outcome on replay.

**Cost** (reasoned, not measured). A database above a limit keeps its indexes but gets no more. A [restore](restore-omits-indexes.md) keeps them too.

**Test.** `MetadataLimitsTest`.
