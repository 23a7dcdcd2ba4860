# Q32: a waiting partition feed skips a change after a hold

**Found by** an independent test, run by a model.

**Symptom.** A reader that was away during a blocking hold lost a document that was created under it.

**Cause.** The node's subscription omitted the blocked change, and after the release it still vouched for earlier tokens.

**Fix.** A subscription forgets its history and wakes its feeds when blocking holds change. This needs no feature level.

**Test.** `ReleasedHoldFeedTest.aReaderThatWasAwayGetsTheChangeThatASubscriptionOmitted`.

**Cost.** Each waiting feed of the database then runs one query.
