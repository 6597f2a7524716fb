# SB6: an upgrade forgot the passwords that LDAP had accepted

**Fixed.** Rank 3.

- **Found by:** an independent test of the fixes for KN3 and KN4.
- **Showed:** After an upgrade from 1.1.0, an outage of LDAP shut out everybody who had not logged in since.
- **Cause:** `recall` wanted the password's date in the file, and 1.1.0 wrote none.
- **Fix:** A file with no date counts if it was written after LDAP's date.
- **Cost:** That compares two machines' clocks. A user whose entry has no date that can be read, or a later one, needs one more login.
- **Test:** `TestAPasswordThatWasNotedWithNoDateCountsIfItIsTheLater`.
