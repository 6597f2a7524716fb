# AT1: a snapshot with its memory lost APPENDs, and revived deleted mail

**Partly fixed.** Its mail is kept. Its other changes are dropped, as those of any machine that is admitted.

- **Found by:** an attack on the first cure for DR2.
- **Showed:** an APPEND was lost even after `admit`, and a delivery if the server was restarted first. A second run with more syncs than the first passed for the present disk.
- **Cause:** both runs gave one identity to different messages, and only a run that was behind counted as old.
- **Fix:** a rebuild quarantines a message whose identity the peer has for other bytes. A process remembers the furthest position that it has sent, and has run twice if its peer knows of more (`HasRunTwice`).
- **Left,** by reading: if the first run's message of that identity has been deleted, and its tombstone is still there, an admitted snapshot's APPEND goes only to the bin. A snapshot that outruns its first run, and is then restarted before it links, is not noticed.
- **Tests:** `TestASnapshotWithItsMemoryLosesNoMail`, `TestASnapshotsMailIsDoubtful`.
