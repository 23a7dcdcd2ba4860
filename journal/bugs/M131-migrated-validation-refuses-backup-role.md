# M131: a migrated `_users` refuses the role `_backup`

**Found by** an independent test, run by a model.

**Symptom.** After a migration of `_users`, creating a user with the role `_backup` got 403 until `_design/_auth` was deleted.

**Cause.** CouchDB's own validation replicates with the users, and permits no system role but `_metrics`.

**Fix.** That one refusal of `_design/_auth` in `_users` is ignored, because the built-in rules check system roles and names. Ignoring the whole document would drop the rules of an operator who has written one.

**Cost.** The function's later checks do not run for a user with that role.

**Test.** `ResolvedValidationTest.migratedUserValidationPermitsTheBackupRoleAndKeepsItsOtherRules`.
