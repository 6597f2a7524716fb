# KN20: a fleet's server without `database` bounced a new account until the next listing

**Fixed.**

- **Found by:** a check of the known issues.
- **Showed:** `550 5.1.1`, and status said OK.
- **Cause:** the directory did not say that it is a copy.
- **Fix:** `account follow` marks it. A server or router without the database then defers unknown names, and warns.
- **Cost:** mail for unknown names never bounces there.
- **Test:** `TestAFleetKnowsWhenItsCopyOfADatabaseIsOutOfDate`.
