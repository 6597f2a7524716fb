# SLP1: a copy of the peer lacked mail that it had only as a slip

**Fixed.** No release has it.

- **Showed:** a delivery to a was answered by b's receipt. A backup of b, or a point of its off-site copy, was then begun. `restore account` did not find the mail in that backup. The point lacked its body, so no restore could, though b's status said that the copy reached past the answer.
- **Cause:** both read the accounts, and a [slip](../slips.md) is in none until its lines are merged. That is a sync or two at rest, and as long as the backlog takes in a catch-up.
- **Fix:** both first wait for the slips that may have been answered, for a lease at most, which is longer than a delivery ever waited for the merge. `restore account` also files the slips that a backup still has.
- **What is left:** behind a backlog of over a lease, b's point lacks the mail, as it lacks that backlog. It is in a's.
- **Tests:** `TestThePeersBackupHasMailThatWasAcknowledgedJustBefore`, `TestABackupHasTheMailOfSlipsThatOutlastItsWait` and `TestThePeersOffSiteCopyHasMailThatWasAcknowledgedJustBefore`.
