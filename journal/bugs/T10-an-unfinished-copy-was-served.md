# T10: a restored directory had a pair serve a move's unfinished copy

**Partly fixed.**

- **Showed:** in a random story. An account had left a pair, and was being copied back. The directory was restored to its earlier stay there, and nobody ran `--assume`.
  That pair served the copy, which lacked the latest mail, and could give its UIDs to other mail. The same went for a copy that a second `--cancel` had left.
- **Cause:** the first pass takes off the mark that says the account has left, and nothing said that the copy was not yet the account.
- **Fix:** the new pair seals its copy after each pass but the freeze's, and again by itself once the directory says that the freeze has failed. It then defers, and status names the account, as for the old pair's seal.
- **Cost:** two more facts in each pass. Such a copy needs `--reopen` before it is served: if the old pair is gone for good, or the new one is restored from a backup of it.
- **Test:** `TestBugT10...` (`moves`, `move`).
- **Attack:** 1,800 moves among three pairs under load, with cancels, `--discard`, kills, cuts, disks that came back late, and sides on both earlier builds, locked nobody out. A pass that failed half way left the copy unsealed, and
  so did any failed freeze until the driver came back. Both are fixed.
- **Left:** the copy of a failed freeze stays unsealed if that pair's home side hears nothing of the directory from the freeze until the restore (`TestBugT10...FailedUnseen`, expected to fail). The other pair's status names the account ([T7](T7-a-restored-directory-hid-an-account.md)).
- **Tried:** the seal above, which needs the directory's word. Without that the pair has heard the same as if the owner had changed. It could refuse every account whose last freeze the directory doesn't know,
  but then a rightful `--assume` would need `--reopen`, and renumber the account.
