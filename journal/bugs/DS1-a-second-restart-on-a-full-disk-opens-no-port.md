# DS1: a second restart on a full disk opens no port

**Fixed.** Rank 3. Found by an independent test of the fixes of disks, erasure and lapsed purges, at e22d8f97.

- **Promise:** D3. A full disk allows reading and deleting. KN10 is called fixed.
- **Shows:** Another program keeps side a's disk full. The first restart works. After the second the server runs, and opens no port: it waits to write a table. On a disk that is only filled before each stop, the fourth restart exited.
- **Cause:** A tight start takes two large spares and both small ones. The old log, manifest and options are then deleted, and their blocks go to the other program. `Restock` (disk/spares.go) needs ample room, so `MakeRoom` finds too few spares next time.
- **Earlier builds:** 2b23a2a5 fails at the first restart. This is the rest of KN10.
  The outbox had a spare for one start only, too.
- **Fix:** there are 24 small spares. A tight start gives one to its table too, if the logs that it flushes hold under 1 MiB, and one to the outbox.
  The log that it has flushed becomes the next start's log. So a later start takes four small spares and no large one, and users can still delete.
- **Rejected:** making spares of all old files. A file can't be emptied and keep its blocks, and only a log may have old bytes behind its end.
- **Cost:** 22 MiB. The reserve is still finite: six starts, or fewer if the runs between them make thousands of changes. The next one needs free space, and says so.
- **Test:** `TestAServerStartsAgainAndAgainOnADiskThatIsKeptFull`. Six restarts, with an expunge after each, also worked on an ext4 disk that another program kept full.
- **Later:** a lone side with a large backlog was [EB5](EB5-a-lone-side-reads-no-mail-after-a-second-restart-on-a-full-disk.md).
