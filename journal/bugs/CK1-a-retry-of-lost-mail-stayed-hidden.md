# CK1: a retry of lost mail got 250, and the message stayed hidden for a while

**Fixed.**

- **Found by:** an independent test of catch-ups. 1.1.0 has it too.
- **Showed:** a message's body was known to be lost, and the MTA's retry brought it. SELECT on that side still lacked the message for about a second.
- **Cause:** `showAgain` took only messages that were withdrawn. A lost one waited for the next review of losses.
- **Fix:** it takes lost ones too, in the retry's own step.
- **Cost:** a retry goes through its account's lost messages.
- **Test:** `TestARetryShowsAllLostCopiesAgain`.
