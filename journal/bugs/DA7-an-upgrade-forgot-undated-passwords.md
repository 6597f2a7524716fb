# DA7: an upgrade forgot the LDAP passwords that were older than the directory's policy

**Fixed.** Rank 3.

- **Found by:** an independent test of the fixes to accounts.
- **Showed:** Such a user was shut out of the next outage.
- **Cause:** The rule behind DA4 hid the entry's date.
- **Fix:** [That rule is gone](DA4-one-leftover-date-kept-old-sessions.md).
- **Test:** `TestAPasswordThatWasNotedWithNoDateCountsIfItIsTheLater`, and the finder's script.
