# X20: an eraser reads a blocked value through orders that get 400

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** Orders with a pattern failed with `array_path` or `too_many_matches`, depending on a prefix of a blocked value, and left no receipt.

**Cause.** The fix of X18 checked only dry runs, but an order that fails its first scan is one too.

**Fix.** Every selector with a range or pattern needs the right to read all documents of its partition. Hiding the error would not help, because the receipt's state tells as much.

**Cost.** An eraser without that right can submit only ids and equality conditions.

**Test.** `DryRunRightsTest`.
