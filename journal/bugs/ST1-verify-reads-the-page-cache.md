# ST1: `verify` read large messages and tables from the page cache

**Fixed.**

- **Found by:** an independent test of storage.
- **Showed:** 60 bytes of a 4 MB message, or of a table, were changed in a loop device's image. `verify` called both copies whole. The damage showed after a remount.
- **Cause:** only records of up to 2 MiB were read with O_DIRECT.
- **Fix:** `disk.DropCache` drops a file's clean pages before the scrub reads a large record, a table, or a file of the audit. O_DIRECT would have needed aligned reads inside Pebble's reader.
- **Cost:** those files are read from the disk in each scrub. Pages that are dirty, or mapped by another program, are still read from memory. So is the read-back of a large repair, until the next scrub. It works only on Linux.
- **Tests:** `TestTheScrubFindsRotUnderALargeBodyThatIsCached`, `TestACheckFindsRotUnderATableThatIsCached`, `TestAnAuditFindsRotUnderALogThatIsCached`.
