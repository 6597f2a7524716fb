# RE5: a linked side that can't write its account file lets a locked user and an old password in

**Fixed.** Rank 2. Found by an independent test of a pair under load and faults.

- **Breaks:** D46 and D29, whose limits excuse a side that is apart, but not one that is linked. Also D44: a machine that may have missed a lock checks no sender.
- **Shows:** the disk with side b's account file fills up. On a, one account is locked and another gets a new password. Both commands exit with 0, and say that b was not changed. Status warns.
  But b goes on taking the locked user and the old password, over IMAP and for Postfix. The advice, to run the command on b too, needs the same disk. A removal does count on b.
- **Cause:** `round.answered` (internal/accounts/roster/peer.go) takes `notApplied` for an answer, so `Run` sets `heardOn`, and `informed` opens the gate for every name.
  `compare` keeps only the removals in memory. So the side acts on lines that it knows to be out of date.
- **1.1.0** has it too.
- **Fix:** the side keeps in memory the commands that it could not write. `Roster.knownToBeOld` has those accounts' logins try again, ends their sessions, and defers a renamed one's mail. A line that is already the same as the peer's is served.
- **Cost:** on a side that may never write its file, a command on the other shuts that user out until the line is copied. A restart without the peer forgets this.
- **Test:** `TestALockThatCannotBeWrittenCountsAllTheSame`.
