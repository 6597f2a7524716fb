# KC2: discarded mail filled a lone side's disk, whatever the quota

**Fixed.** It came with K4's second fix.

- **Found by:** an independent test of the core and Sieve.
- **Showed:** with the peer stopped, a flood that one account's rule discarded had other users' mail deferred.
- **Cause:** a side that is alone keeps such mail as deleted, and that had no bound.
- **Fix:** it is deferred once both the account's deleted mail and the mail that the peer lacks have reached its quota. The first alone would stop a user who had deleted much before the outage.
- **Not chosen:** letting that mail give way. It has had its 250, and may be wanted.
- **Cost:** as [KC1](KC1-discarded-mail-under-a-hold-fills-both-disks-for-good.md)'s.
- **Test:** `TestALoneSideKeepsOnlySoMuchDiscardedMail`.
- **Left:** by reading, a copy-only link lets an account keep more, as the peer then lacks little. An account with no quota has no bound, as for any mail.
