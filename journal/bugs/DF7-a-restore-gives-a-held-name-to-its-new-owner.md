# DF7: a restore of etcd gives a name's new owner the first one's mail

**Fixed.** Rank 2. Found by an independent test of the fixes of fleets.

- **Promise:** D29, D34.
- **Shows:** A fleet follows a database with ids. After etcd's snapshot, `di` is added and gets mail. Its row then gets another id and password, so the name is on hold.
  etcd is restored. With no command, the new owner logs in and reads the first one's mail. Status says OK.
- **Cause:** `account follow` (`CopyDatabase`, `internal/fleet/directory/database.go`) adds the name as new, with the name as its key.
  `Portion.noteReload` (`restored.go`) takes the same key for the same account, though the side's own copy had another id for it.
- **1.1.0:** has it too.
- **The same kind:** the name had been accepted, removed or renamed after the snapshot, or got its new id between the restore and the next listing.
- **Fix:** A side's copy keeps the id of each key that it has had. After a restore it withholds a key that is back with another id, and says so in the bulletin.
  `account follow` or `account accept` then writes the pair's id into the record, with the usual hold (`owners.go`).
- **Weighed:** To withhold it on the pair alone. `account accept` would then find no hold, and a shared mailbox on another pair would let the newcomer in.
  To put the id into a fleet's keys, as a lone pair does. Every account from before the upgrade would then come back from a restore with an empty mailbox.
- **Cost:** An id in `<witness>.share` for each account that has left, and one more read of the bulletin in each listing.
  An owner who was renamed after the snapshot, and whom `account follow` has added as new, needs a third name, as the new one has had an owner by then: [EC6](EC6-a-rename-cannot-be-redone-after-a-restore.md).
  By reading, a pair that is broken into can use an objection to put another pair's account on hold, if it guesses that id. A false claim already shuts one.
- **Limits:** Rows without ids (D29), a pair that has lost both copies, and a side that runs 1.1.0.
- **Test:** `TestARestoreGivesNoMailboxToAnotherID`.
