# X5: An open feed outlasts its cookie after a restore of `_users`, and no logout ends it

**Found by** an independent test, run by a model. It needs plain use.

**Cause and fix.** It shares both with other bugs: [A cookie outlasted its logout](X1-X5-X6-cookie-outlasted-its-logout.md).

**Test.** `SessionEndTest`.
