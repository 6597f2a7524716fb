# EB1: a second restore drops the gap that kept a volume's bodies

**Fixed.** Rank 2. Found by an independent test of the fixes of volumes, full disks, backups and imports, at cc496bff.

- **Promise:** B1, D1, D30, D31. replace-a-disk.md: the lost disk hands its mail over "at any later time". RB1 is called fixed.
- **How it shows:** Side b has a volume. It takes 20 messages apart, and its metadata's disk drops out. The operator restores a backup and starts it, with the peer still away. Before the sides meet, that is done again, as on a disk that is to stay.
  Status then says OK, and collection takes the 20 bodies. The first disk is put back, and all 20 messages are lost. With one restore none is.
  It also shows with a lost witness, and two empty data folders in a row.
- **Cause:** `Store.start` (storage/store/open.go) keeps the gap `replaced_metadata` only in the new data folder, until the peer hears of it. That run overwrites the witness, whose `Unsent` becomes 0 (`Store.sync`). So the next folder finds no reason for a gap. The volume, which has the bodies, keeps no note.
- **1.1.0:** has it too, as part of RB1.
- **Fix:** the witness notes that the side has such a gap, until it is acknowledged. Any other data folder beside those volumes then gets one too.
- **Cost:** one more field in the witness. The pair may list one event twice.
- **Test:** `TestAVolumeKeepsTheMailOfADataFolderThatWasReplaced`.
