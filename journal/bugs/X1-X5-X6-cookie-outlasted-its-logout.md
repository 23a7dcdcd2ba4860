# X1, X5, X6: A cookie outlasted its logout

**Found by** an independent test, run by a model.

**Symptom.** X1: during a split, a repeated logout got 200 while the other side accepted the cookie. X5: a feed stayed open after a restore of `_users` had voided its cookie.
X6: a cookie whose logout got 200 in both clusters was valid again after a failback.

**Cause.** A logout did nothing if this node refused the cookie at that moment. A running request compared the password, but not the instance of `_users` that the cookie signs, and a promotion kept that instance.

**Fix.** Every logout with a valid signature writes its record and waits for the leases, even if the cookie has ended or expired, because a renewed copy may exist. Any other cookie waits for one lease, and a standby answers 503.
Running requests compare the instance, which includes the last promotion from feature level 6 on.

**Cost.** A logout with a void cookie takes one second. Raising the level ends the sessions of a `_users` that was ever promoted.

**Test.** `SessionEndTest`.
