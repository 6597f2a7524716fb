# DS6: an erased account's scripts stay in the outbox's spare

**Fixed.** Rank 3. Found by an independent test of the fixes of disks, erasure and lapsed purges, at e22d8f97.

- **Promise:** remove-an-account.md: each side "rewrites the files that had its messages, subjects and scripts, and logs that it has". KN17 calls this part fixed.
- **Shows:** An account with a script is erased. Both sides log that they are done. `outbox/spare` still has the script's text, and folder names and keywords too. A restart leaves it so.
  Also, if side b is then restored from a backup from before the erasure, the script appears in side a's metadata log again.
- **Cause:** `Store.Scour` has the outbox renewed, but `Outbox.recycle` renames the old file to the spare, with all its bytes. Side a doesn't scour again after the restore, as its mark is the same.
- **Earlier builds:** 1.1.0 doesn't scour at all. This is the rest of KN17.
- **Fix:** a scour deletes the outbox's spare, renews the outbox into new files, and keeps no old one. It notes its mark only after that.
  The mark now takes in both disks' births, so each side scours again after either was restored.
- **Cost:** on a pair that has ever erased an account, the sound side scours once after each rebuild of its peer.
- **Test:** `TestAnErasedAccountsScriptLeavesEveryFile`, which fails without either half.
