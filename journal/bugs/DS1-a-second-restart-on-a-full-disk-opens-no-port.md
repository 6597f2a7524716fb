# DS1: a second restart on a full disk opens no port

**Open.** Rank 3. Found by an independent test of the fixes of disks, erasure and lapsed purges, at e22d8f97.

- **Promise:** D3. A full disk allows reading and deleting. KN10 is called fixed.
- **Shows:** Another program keeps side a's disk full. The first restart works. After the second the server runs, and opens no port: it waits to write a table. On a disk that is only filled before each stop, the fourth restart exited.
- **Cause:** A tight start takes two large spares and both small ones. The old log, manifest and options are then deleted, and their blocks go to the other program. `Restock` (disk/spares.go) needs ample room, so `MakeRoom` finds too few spares next time.
- **Earlier builds:** 2b23a2a5 fails at the first restart. This is the rest of KN10.
- **Idea for a fix:** While spares are short, turn an obsolete log, manifest or file of options into one. A table needs far less than 35 MiB, so more and smaller spares would last longer.
