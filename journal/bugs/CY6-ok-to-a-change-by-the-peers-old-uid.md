# CY6: a side says OK to a change by a promoted UID that only its peer showed

**Fixed.**

- **Found by:** an independent test of the core and clients.
- **Showed:** a client saw a UID on side a in a partition, and deleted by it on b after the promotion. It got OK, and the message stayed. Side a says `NO [EXPUNGEISSUED]`, as the manual promises.
- **Cause:** the follower of a join hears only that the leader's UIDs have vanished, and not which messages they meant. So `Displaced` finds nothing.
- **Tried:** a vanished UID names its message. That cured a small join, and failed twice. A large verdict crosses as runs, which drop the names; spelling them out would make its clients wait longer.
  And a rebuild through the log noted old promotions anew, so the two ways to rebuild differed in five of the first 30 seeds.
- **Fix:** to say NO, a side need not know which message the UID meant. It notes the promotion with no name, unless it is being rebuilt. `twinbox inspect` leaves those out, as the peer lists them.
- **Cost:** a record for each such UID, for the retry window. That side also says NO if the message has gone since, or the command names its new UID too.
- **Test:** `TestAChangeByAUIDThatOnlyThePeerShowedIsRefused`, and the simulator's `deleteByPeersUID`.
