# J11: empty operands, and `1.0` in `$all`, differ from CouchDB

**Found by** a comparison of generated selectors with CouchDB 3.3.1, run by a model.

**Decision.** They stay, as the compatibility reference has listed them since 0.5.0.

- CouchDB has no single answer to copy. In a second comparison, each of `{"$or":[]}`, `{"$and":[]}`, `{"$nor":[]}` and their negations matched no document in `_find`, but all 7 in `_changes`. A selector and its negation thus match the same documents.
- Standing orders, legal holds and validations store selectors. Reading a nested `{}` as an equality would narrow a hold without its release, and a change for queries alone would make `_find` disagree with the order that it previews.
- A JavaScript client cannot keep `1.0` apart from `1`, so with CouchDB's `$all` an edit of another member would change whether a document matches.

**Review.** Another model [sees a fix](../documented-bugs.md#rejected-arguments) for a nested `{}` and `$all`, which is therefore open.
A third comparison confirmed that CouchDB answers these alike in `_find` and `_changes`. Queries alone could copy it, by rewriting a nested `{}` to `{"$eq":{}}`, and stored selectors would keep their meaning.
It was not built, because it breaks programs that follow the reference of 0.5.0, without an error: `{"$and":[{},{"type":"visit"}]}` would match nothing, and `{"$all":[1]}` would lose the documents with `1.0`.
The expected failure is `SelectorTest.expectedFailureEmptyObjectAndDecimalOperandsMatchNoInteger`.
