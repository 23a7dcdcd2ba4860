# Ranges and arrays in the selector of an order

**Problem.** Mango orders all JSON types, so `{"date":{"$lt":"2017-01-01"}}` erased documents whose date is `null` or a number.
A Mango path does not enter arrays, so `{"identifier.value":"MRN1"}` erased nothing and reported success.

**Ranges.** `TypedRanges` adds a `$type` test to each range of an exact selector.
- Returning false for another type is not enough: `$not` around `$elemMatch` turns that false into a match. The result is treated as unknown, and only a certain match erases.
- An operand other than a string or a number gets 400. `{"$gt":null}` would match nothing, and an array operand would compare its elements across types again.

**Arrays.** `ArrayPaths` evaluates the selector a second time, element-wise, and reports a different result.
- Rejected: matching element-wise. An order would then erase documents that the same selector in `_find` does not show, and two conditions could match different elements.
- It also reports the opposite case, in which `{"tags":{"$ne":"hold"}}` would erase a document with `"tags":["hold"]`.
