# EB4: beside volumes, a restore that loses nothing leaves the pair critical

**Fixed.** Rank 3. Found by an independent test of the fixes of volumes, full disks, backups and imports, at cc496bff.

- **Promise:** D32, and off-site.md, "A side has died with mail that its peer lacks": the restored side hands its mail over. That page names no further step.
- **How it shows:** Side b has a volume. It takes a message apart, and the off-site copy gets it. Its data folder and its volume are both lost, and its witness stays. `restore server` brings all back, and both sides have the message.
  Status is then critical: "mail may be missing, and no space is freed". It stays so until `loss acknowledge`. The volume was empty, so it has no body for the gap to keep. With no volumes, status says OK.
  It also shows with the volume intact, and a backup that has all the mail.
- **Cause:** `Store.unsentOfLast` (storage/store/open.go) compares syncs, and even an idle side goes on syncing after its last copy. So nearly any copy is behind the witness. `Set.HaveMail` asks only for a label, which the restore has just written.
- **1.1.0:** holds. It came with 4e44c085.
- **Fix:** there is no gap if a restore has given the volumes their first labels. And a data folder is compared with the last sync that wrote to the outbox, which every answer from one disk does.
- **Cost:** none. A copy from before the side's last start still makes a gap.
- **Test:** `TestACopyThatHasAllUnsentMailMakesNoGapBesideAVolume`, `TestARestoreToBlankVolumesMakesNoGap`.
