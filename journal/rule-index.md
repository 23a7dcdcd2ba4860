# Testing a leaf against any number of rules

**Problem.** Each of three copies tests each write against all orders that the database ever had, and a node may hold 128 copies.

**Design.** A streaming pass hashes the member names, descends only into names that some selector uses, and hashes only the values at their paths.
A selector is parsed, and a tree is built, only if the leaf has its index term and up to four further required terms. Without those further terms,
the first order for `{"type":"visit","patient":…}` would be indexed by `"visit"`, and every visit would be evaluated.

Measured with a 1,297 B document of 15 members that matches no rule, 16 rule sets on one index, and four runs of 200,000 tests, at a load average of 21 on 32 cores:

| Rules | Time for each leaf | Heap for each rule, all 16 sets |
|---|---|---|
| 0 | 0.02 to 0.1 µs | |
| 1 | 6.0 to 8.2 µs | |
| 1,000 | 7.0 to 7.8 µs | 383 B |
| 10,000 | 8.0 to 9.8 µs | 371 B |
| 100,000 | 7.7 to 8.4 µs | 433 B |

These figures precede the sharing of equal selectors, which adds a map entry and a list to each selector.

| Option | Why not |
|---|---|
| An index in each copy | By these figures, 10,000 rules in 128 copies take about 450 MB, against 4 MB for each worker |
| One index for the node | It needs concurrent maps on the write path, and saves only a factor of the worker count |
| A cache of hashed member names | It would retain the names of purged documents in the heap |

**Wrong guess.** The limit of 500 selectors for one value first counted rules. A nightly order with the same selector would have been refused after
500 days, which release 0.4.0 accepted. Equal selectors now share an entry. A later match still carries 15 B of exemption for each such order.

**Not done.** The test runs on the event loop, and was not profiled. A document with a very long array at a selector's path costs one hash for each element.
