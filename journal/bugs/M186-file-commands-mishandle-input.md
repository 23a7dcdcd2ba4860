# M186, M27: Commands and `node.yaml` mishandled ordinary input

**Found by** an independent test that followed the manual, run by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `--keep` refused an empty file | It shared the check of `erase` | It accepts one | `FileCommandsTest.keepFileMayBeEmpty` |
| A restore wrote its messages into the keep file | They went to standard output | Only unresolved ids go there | `RestoreContentTest.restoreInThePosixLocale…` |
| A non-ASCII password got 401 in the C locale | The JVM decodes the environment by the locale | The launcher replaces every ASCII locale by `C.UTF-8` | The same |
| `export DB -` wrote a file named `-` | The name was taken literally | It is refused: an export is valid only once it is complete | `FileCommandsTest.exportRefusesTheNameOfStandardOutput` |
| `repository restore --partition` advised `--replace`, which it refuses | The node's general message | The command checks for the database first | `RepositoryTest.partitionMustHave…` |
| A misspelled `--partition` exited with 0 | Nothing counted its documents | The restore is discarded | The same |
| M27: `catch_up.rate_limited` refused `TRUE` | The parser yields a string for it | The three YAML spellings are accepted | `NodeConfigFileTest.acceptsBooleansInAnyCase` |
| M27: a no-break space gave an unrelated error | YAML treats it as text | The error names its line | `NodeConfigFileTest.namesANoBreakSpace` |

**Cost.** Each command runs `locale` once.
