# Fair shares for queries (G11)

**Symptom.** 24 unindexed `_find` requests of one user, on 300,000 documents and a 2 GB heap, made `_find` and search fail in another database of one document.

**Cause.** Each query reserves 10 MB for its first batch, so 12 filled the share. A scan without matches sent no chunk, and so kept that reservation to its end.
A query that did send chunks renewed its reservation ahead of all waiters. Other queries waited in one FIFO queue, and got 503 after 10 s.

## Choices

None of the alternatives was built.

| Choice | Alternative | Reason |
|---|---|---|
| A tenant is a user in a database | The user alone, or the database alone | A backend uses one account for all databases, and clinics share one database |
| Tenants take turns, and holders yield between batches | Grant to the tenant that holds least | That scans all waiting tenants at each release |
| A tenant holds at most 75% of a share | Turns alone | A sorted scan retains rows between batches, and cannot yield |
| 8 scan permits for each tenant | Memory as the only limit | A large heap admits hundreds of scans, whose queue would make the copies decline every query |
| A tenant below half of the average is not shed | Exempt every tenant with few queries | 9,000 tenants with one query each would never be shed |
| A query is cancelled between batches | A message that stops the copies | A batch reads at most 2 MiB on each worker. One with an expensive selector now also ends after 200 ms, at a document boundary |
| The log omits the user | | A purge of the user could not erase the name |

## Limits

- A user with rights in many databases has a share in each.
- The queues on the copies were FIFO until the [CPU budget](cpu-budget.md) of 0.7.0.
- The 8,192 request slots of a work class are not divided.

**Tests.** `FairShareTest`, `MemoryShareTest`, and `AdministrationTest.slowQueryIsListedAndCancelledThroughAnotherNode`.
