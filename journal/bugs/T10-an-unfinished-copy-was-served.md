# T10: a restored directory had a pair serve a move's unfinished copy

**Fixed.**

- **Found by:** whoever made [the attack on the fleet](../checks/attack-fleet.md).
- **Showed:** in a random story. An account had left a pair, and was being copied back. The directory was restored to its earlier stay there, and nobody ran `--assume`.
  That pair served the copy, which lacked the latest mail, and could give its UIDs to other mail. The same went for a copy that a second `--cancel` had left.
- **Cause:** the first pass takes off the mark that says the account has left, and nothing said that the copy was not yet the account.
- **Fix:** the new pair seals its copy after each pass but the freeze's, and again by itself once the directory says that the freeze has failed. It then defers, and status names the account, as for the old pair's seal.
- **Cost:** two more facts in each pass. Such a copy needs `--reopen` before it is served: if the old pair is gone for good, or the new one is restored from a backup of it.
- **Test:** the tests marked `Bug T10` (`moves`, `move`).
- **Attack:** 1,800 moves among three pairs under load, with cancels, `--discard`, kills, cuts, disks that came back late, and sides on both earlier builds, locked nobody out. A pass that failed half way left the copy unsealed, and
  so did any failed freeze until the driver came back. Both are fixed.
- **A freeze that failed unseen:** its copy stayed unsealed if that pair heard nothing of the directory from the freeze until the restore. Now the freeze's pass leaves a seal too, which names the freeze.
  The account's record lifts it if it says that this very freeze changed the owner (`arrived`), or that the operator has named the owner since (`assumed`, a revision of etcd). A record from before the freeze says neither,
  and a rightful `--assume` still renumbers nothing (`Test...FailedUnseen`, `TestAFinishedCopy...`). The new pair takes the seal off both disks before the old one drops its copy.
  The first test was replaced: it had faked the failure after a real change of owner, which the new pair had heard of. It now kills all four servers in a real freeze.
- **Cost of that:** two more facts in each move, and two fields in the record. An earlier build's `--assume` doesn't lift this seal. It is not set while the driver or a side of the new pair runs an earlier build.
- **Attack:** An independent check of the fleet's fixes cancelled a move in `freeing` with the last release's command, before the new pair's home had lifted that seal. The command drops `arrived`, so both sides refused the account until `--assume`.
  Home then looked through the record's earlier versions. That went with [101206c's part in fleets](T15-an-upgrade-stopped-a-move.md).
- **An account that was taken unseen:** a pair owns the account, and is down while `--assume` gives it to another. The directory is then restored to before that, and nobody repeats the `--assume`.
  The pair served its outdated copy. No seal can cure that: its disks and the record are just as if nothing had happened. Only the jump of etcd's revision differs.
  So it now waits until every pair has said what the restore took from it: see [where the mail is](../where-the-mail-is.md).
  The old test faked the restore by writing the record, with no jump. `TestAPairThatSleptThroughARestoreServesNoOutdatedCopy` puts etcd's own files back.
