# DW2: an honest table voided a user's script, and its redirect was lost

**Fixed.**

- **Found by:** an independent test of the fix for DC1. 1.1.0 has it too.
- **Showed:** a user's script had `redirect :copy`, and then DW1's five rules. A message of 6 MB got 250, and was not forwarded.
- **Cause:** DC1's fix failed a user's script whose body tests were over the limit, which drops all its actions.
- **Fix:** that exception is gone, so no body fails a script. [DW1's fix](DW1-the-operators-patterns-defer-an-honest-message-for-good.md) keeps honest mail under the limit.
- **Cost:** a user with thousands of body keys has the largest messages deferred, and not put in INBOX.
- **Test:** `TestNoBodySwitchesAScriptOff`, `TestAScriptWithGapsGetsThroughManyTables`.
