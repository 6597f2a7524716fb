# DF7: a restore of etcd gives a name's new owner the first one's mail

**Open.** Rank 2. Found by an independent test of the fixes of fleets.

- **Promise:** D29, D34.
- **Shows:** A fleet follows a database with ids. After etcd's snapshot, `di` is added and gets mail. Its row then gets another id and password, so the name is on hold.
  etcd is restored. With no command, the new owner logs in and reads the first one's mail. Status says OK.
- **Cause:** `account follow` (`CopyDatabase`, `internal/fleet/directory/database.go`) adds the name as new, with the name as its key.
  `Portion.noteReload` (`restored.go`) takes the same key for the same account, though the side's own copy had another id for it.
- **1.1.0:** has it too.
- **Idea:** After a restore, withhold a key whose new record has neither the old copy's id, nor that among its former ids, until `account accept`.
