# SL1: a segment that was sealed early kept its spare room until the next start

**Fixed.**

- **Found by:** [reading the slow disks](../checks/slow-disks-and-parity-read.md). 1.2.0 has it too, for its backups.
- **Showed:** an open segment has room made ahead: up to 16 MiB, or 64 MiB on a disk that seeks. Each backup seals it, and `twinbox seed --follow` does every minute. Nothing counted or collected that room, so a large survivor that took any mail lost up to 23 GB a day, by arithmetic.
- **Fix:** the first seal shortens the file to its last written page. It uses the writer's own descriptor and offset, so a removal can't make it cut mail.
- **Test:** `TestASegmentThatIsSealedEarlyKeepsNoSpareRoom` (`internal/storage/segment`).
