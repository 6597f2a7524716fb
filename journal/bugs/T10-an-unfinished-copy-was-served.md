# T10: a restored directory had a pair serve a move's unfinished copy

**Partly fixed.**

- **Showed:** in a random story. An account had left a pair, and was being copied back. The directory was restored to its earlier stay there, and nobody ran `--assume`.
  That pair served the copy, which lacked the latest mail, and could give its UIDs to other mail. The same went for a copy that a second `--cancel` had left.
- **Cause:** the first pass takes off the mark that says the account has left, and nothing said that the copy was not yet the account.
- **Fix:** the new pair seals its copy after each pass but the freeze's. It then defers, and status names the account, as for the old pair's seal.
- **Cost:** one more fact in each pass. A pair that loses both disks, and is restored from a backup of such a copy, needs `--reopen` for it.
- **Test:** `TestBugT10...` (`moves`).
- **Left:** the copy of a freeze that then failed is unsealed until the next pass or cancel reaches it (`TestBugT10...OfAFailedFreeze...`, expected to fail). The other pair's status names the account ([T7](T7-a-restored-directory-hid-an-account.md)).
- **Tried:** nothing was built, as that pair can't tell. It has heard the same as if the owner had changed, and the directory has forgotten both. It could refuse every account whose last freeze the directory doesn't know,
  but then each rightful `--assume` would need `--reopen`, and renumber the account.
