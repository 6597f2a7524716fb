# T6: a move dropped the last copy of mail whose owner had lost both disks

**Fixed.**

- **Found by:** whoever made [the attack on the fleet](../checks/attack-fleet.md).
- **Showed:** one pair of a move lost both disks, and was restored from a backup. The move went on by itself. If that was the new pair, in `freeing`, the old one dropped the whole account, which the new one now lacked.
  If it was the old pair, in `copying`, the new one's complete copy was overwritten with the backup, or dropped by a cancel.
- **Cause:** a move took for granted that the owner has all that it once had.
- **Fix:** an outline says whether its pair has ever met with no sound disk, which gives INBOX a new UIDVALIDITY. A copy with another one is then neither mirrored into nor dropped.
  The move waits, and says to restore the account from a backup of that copy.
- **Cost:** such a move needs `--discard`. So does an account's first move, or one from a pair that once lost both disks, if an import or `--reopen` changes INBOX's UIDVALIDITY half way. A new field in the calls of a move; an earlier build doesn't send it.
- **Test:** the tests marked `Bug T6` (`moves`, which also follows the advice, and `merge`).
- **Attack:** Real processes: either pair with two empty disks and `resume`, two new machines, or both machines rolled back with their witnesses. The rule for a new pair that shows no trace of the move did nothing
  unless the account had been imported, as the test's pairs were of one age and so gave INBOX one UIDVALIDITY (real ones don't: [FL0](FL0-a-rolled-back-pair-got-the-wrong-advice.md)), and the only copy was dropped. The old pair now keeps it unless the new one shows a finished copy (`Test...WhoseNewPairWasRolledBack`).
- **The old pair rolled back unseen:** if neither its witnesses nor the directory's showed that, the move started again from what it had, and dropped a copy with the newer mail.
  Each pass now leaves with the copy how far the owner's history had got: the last changes that it had heard of, by epoch. An owner that lacks one of those neither mirrors into the copy nor has it dropped, by a cancel either.
  The move says `has gone back in time`, with the advice above (`Test...WhoseOldPairWasRolledBack`). One lost disk doesn't do that, as a pass reads only what both sides have (`TestAMoveGoesOn...`).
  Format: a new field in INBOX's seal, and in the calls of a move. It needs this build on both sides of the old pair, and on the new one's home.
- **Attack:** An independent check of the fleet's fixes found that one lost disk did stop a move for good, with that false advice, if the account had changed while home's peer ran an earlier release.
  Such a peer notes no changes by epoch, and a home that is rebuilt has only the peer's record. A pass now names only what both sides have noted (`Test...FromAnUpgradedPeer`).
  So a rollback that loses only changes from before the peer's upgrade still goes unseen. Cost: a busy account's pass asks the peer once more. Format: a new field in an outline.
