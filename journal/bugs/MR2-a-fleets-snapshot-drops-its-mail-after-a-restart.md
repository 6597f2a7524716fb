# MR2: a fleet's snapshot with its memory dropped its mail after a restart

**Fixed.**

- **Found by:** an independent test of [DR2](DR2-a-snapshot-with-its-memory.md)'s fix.
- **Showed:** the machine took a delivery after its rollback, and was restarted before it linked. The message was in no folder, and status said OK.
- **Cause:** only a disk that still took itself for sound at the meeting was doubted. In a fleet the directory finds it old first.
- **Fix:** `mayHaveRunTwice` asks whether the machine has gone back, which its witness shows, whoever has told the disk. That covers damage too. A disk that has lost its witness is doubted as well.
- **Test:** `TestAMachineThatHasGoneBackIsDoubtedWhoeverTellsItFirst`.
