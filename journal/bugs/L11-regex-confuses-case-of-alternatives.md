# L11: `$regex` confuses the case of alternatives

**Found by** a review of the libraries, run by a model.

**Symptom.** An order with `^([Pp]x|P\d)$` purged the patient `p1`.

**Cause.** RE2/J 1.8 factors out the first element of adjacent alternatives, and compares those elements without their case flag.

**Fix.** `RegexRewriter` starts each alternative after the first with an empty group, which the library does not factor.

**Rejected.** Rewriting only patterns with `(?i)` or `[Pp]` is not enough: the library also turns `(?:P|p)` into a folded literal.

**Cost.** Alternatives share no prefix and take one more instruction each, so a pattern reaches the limit of 2,000 instructions sooner. Not measured.

**Test.** `BoundedRegexTest.keepsTheCaseOfEachAlternative`, and `agreesWithTheJdkOnGeneratedPatterns`, which compares 10,000 patterns on 40 strings each with the JDK's engine.
