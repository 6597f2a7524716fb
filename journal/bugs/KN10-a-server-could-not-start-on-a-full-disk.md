# KN10: a server that was restarted on a full disk opened no port

**Fixed.**

- **Found by:** a check of the documented limits.
- **Showed:** another program kept an ext4 disk full. After a clean stop, the start waited for room for a table, though it held 113 MiB in reserve.
- **Cause:** the start made room by deleting its spares, and the other program took those blocks.
- **Fix:** a start that finds no room frees nothing. The table, the log, the manifest and the options each take over a spare by its name. The last two have new spares of 1 MiB. The flush is made to write one table.
  Freeing a piece just before each write was rejected: that is a race with the other program, and ext4 hands out freed blocks only after its next commit.
- **Cost:** 2 MiB. Such a start uses two of the three spare logs, and that run has larger tables in its first level.
- **Test:** `TestAServerStartsOnADiskThatIsKeptFull`.
- **Later:** that was enough for one start only. [DS1](DS1-a-second-restart-on-a-full-disk-opens-no-port.md) has how the reserve now lasts for six. Btrfs was not tried.
