# T8: two pairs could renumber an account under the same new UIDVALIDITY

**Fixed.**

- **Found by:** whoever made [the attack on the fleet](../checks/attack-fleet.md).
- **Showed:** in the merge rules, not with real processes. An account had been on two pairs, and each gave it new UIDVALIDITYs, by `--reopen` or after losing both disks.
  If its counter was ahead of the clock, as after a lost disk or for a name's later owner, both picked the same. A client that saw one and then, after `--assume`, the other, found other mail under its UIDs.
- **Cause:** a move copies the counter, and each restart goes the same distance beyond it.
- **Fix:** an account that a move has brought, or that is reopened, goes further by up to 2^20, taken from the server's random epoch. The pairs can't ask each other, as one may be gone, so this leaves a chance of about one in 100,000.
- **Cost:** none.
- **Test:** `TestTwoPairsThatRenumberAnAccountGiveItOtherUIDValidities` (`merge`).
- **Attack:** Read, and nothing found. The test fails without the fix.
