# H1: a case-insensitive pattern hangs a worker

**Found by** an independent test of the queries, run by a model.

**Symptom.** `(?i)[a-z\x{80}-\x{FFFF}]` never returned, and its event loop stayed busy.

**Cause.** RE2/J 1.8 follows the JDK's case mappings until they return to their start. Those of U+1C80 to U+1C88 never do.

**Fix.** `RegexRewriter` turns each case-insensitive literal or class with such a code point into a case-sensitive class, to which it adds the other cases of the remaining members. The syntax is first checked on a pattern without the `i` flag, so an invalid pattern cannot hang either.

**Rejected.** Refusing such ranges would refuse an ordinary way to say "any non-ASCII letter". Replacing the engine would risk the documented RE2 syntax; no other engine was tried. Expanding every folded class with ICU makes `\pL` thousands of characters long, and the library's parser is quadratic in the length.

**Cost.** The nine letters match only themselves. A class that combines them with a negated set of letters, such as `(?i)[\P{Lu}\x{1C80}]`, gets 400, because RE2 has no subtraction. Every pattern is compiled twice. Not measured.

**Test.** `BoundedRegexTest.foldsPatternWithHistoricCyrillicLetters` and `foldsEveryCasedCodePoint`, which time out on 0.3.0.
