# FF2: after a restore of etcd, a repeated `--assume` lifted a legal hold

**Fixed.** BH4's fix brought it.

- **Found by:** an independent test of that fix.
- **Showed:** the command was run twice before the servers were back. The account was then served without its hold.
- **Cause:** the second run found no other pair to ask, and so cleared `Unasked`.
- **Fix:** that mark stays while any other pair has yet to report.
- **Test:** `TestAnOwnerThatIsNamedDuringARestoreServesNothingWithoutItsHold`.
