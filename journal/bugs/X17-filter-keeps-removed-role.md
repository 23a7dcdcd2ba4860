# X17: an open feed's filter keeps a removed role

**Found by** an independent test, run by a model.

**Symptom.** A filter that reads `req.userCtx.roles` still selected documents after the role was removed.

**Cause.** The function's arguments were serialized once for each request.

**Fix.** The check before each chunk ends such a feed if the caller's roles or `_security` have changed. It does the same for a streamed write to a database with a validation function.

**Test.** `FunctionRightsTest`.

**Cost.** Each change of `_security` makes those clients reconnect.
