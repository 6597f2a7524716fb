# LG6: a restart in a catch-up makes a lost disk critical, though the stand-in brings everything back

**Fixed.**

- **Found by:** an independent test of a lone pair that loses a disk or a machine.
- **Showed:** a side restarted in a catch-up, and lost its disk 15 s later. All its mail came back, and status said that changes may be lost.
- **Cause:** a start clears the witness's `Lodged`, only a sweep sets it again, and none was due on a link.
- **Fix:** the best stand-in is also swept on a link, for as long as an earlier run's answers are not known to be covered. It goes on from that run's cursors, so it sends little.
- **Test:** `TestARestartInACatchUpLeavesNoAlarmForALostDisk`.
