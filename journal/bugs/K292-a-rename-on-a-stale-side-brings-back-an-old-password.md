# K292: a rename brings a stolen password back to the side that had the new one

**Fixed.**

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** side b had obeyed a new password from LDAP. After `account rename` on side a, which had missed that, the stolen one worked on b again.
- **Cause:** `carryOut` took the peer's whole line of a database's account. `account restore` and `account accept` did the same.
- **Fix:** `lineAfter` takes the command's name, hold or accepted row, and nothing that lets anybody in. That comes only from the side's own listing.
- **Cost:** a side that has the account on hold, and can't reach the database, keeps it on hold until it can.
- **Test:** `TestACommandOnASideWithAnOldListingBringsNoOldPasswordBack`.
