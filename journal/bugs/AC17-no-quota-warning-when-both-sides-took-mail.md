# AC17: no quota warning came if both sides took mail as the account passed the level

**Partly fixed.** None comes if the two messages that crossed are the last of their day.

- **Found by:** an independent test of accounts and logins.
- **Showed:** 11 of 60 users got none.
- **Cause:** Each side filed its own message below the level, and what the peer brings warns nobody.
- **Fix:** A side compares with the level after its own last mail of the day.
- **Weighed:** To remember that for longer. The side that didn't warn would then warn again the next day, in plain use.
- **Cost:** A map entry for each account that has had mail that day.
- **Test:** `TestALevelThatThePeersMailHasPassedIsWarnedOfOnThatDay`.
