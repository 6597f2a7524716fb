# LG6: a restart in a catch-up makes a lost disk critical, though the stand-in brings everything back

**Open.** Rank 3. No fix has been tried.

- **You see:** Status says that acknowledged changes may be lost, though none are.
- **When:** A side restarted during a catch-up, and lost its disk before that had ended.
- **What to do:** Once the stand-in has been read, run `twinbox loss acknowledge`.
- **Found by:** an independent test of a lone pair that loses a disk or a machine.
- **Cause:** a start clears the witness's `Lodged`, and only a sweep sets it again. `writer.isNeeded` (internal/replication/lodging/upkeep.go) wants no sweep on a link.
- **A lead:** sweep after a start whenever the witness has answers of its own.
- **Test:** its script in test/known, which is expected to fail.
