# X6: A cookie is valid again after a failback, although its logout got 200 in both clusters

**Found by** an independent test, run by a model. It needs a combination.

**Cause and fix.** It shares both with other bugs: [A cookie outlasted its logout](X1-X5-X6-cookie-outlasted-its-logout.md).

**Test.** `SessionEndTest`.
