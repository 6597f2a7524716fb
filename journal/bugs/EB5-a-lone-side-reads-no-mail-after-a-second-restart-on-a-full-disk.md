# EB5: after a second restart on a full disk, a lone side opens no INBOX

**Open.** Rank 2. Found by an independent test of the fixes of volumes, full disks, backups and imports, at cc496bff.

- **Promise:** D3: a full disk allows reading and deleting. full-disk.md: the reserves are enough for six starts. DS1 is called fixed.
- **How it shows:** The peer is down, and side a has taken 12,000 messages for one account. Another program then keeps its disk full, and it is restarted twice, with no change in between. That user's SELECT gets `NO [UNAVAILABLE] the disk is full`. So does that of another user, who has one new message. After one restart both can read.
  With 4,000 messages reading works, but from the second restart on every STORE and EXPUNGE is refused, with 20 spares left. A linked side holds.
- **Cause:** From the second tight start on, the outbox has one spare of 1 MiB (`Outbox.Borrow`, `PebbleFS.Lend`). It can't be renewed on a full disk, so `NeedsWholeCopy` (storage/store/commit.go) stays true. An account's first write, even a SELECT's, then copies its whole backlog, at some 125 bytes a message.
  Past half of the spare the outbox is `Cramped`. Past all of it `Outbox.Append` waits for room, and so does every sync. By reading, the backlogs of all accounts that are opened add up.
- **1.1.0:** is worse: it opens no port. This is the rest of DS1.
- **Weighed, and not built:** a large spare. After a busy run only one is left, so the third restart would fail alike, and without it the second takes no changes.
  Further small ones don't help, as one account's copy is one frame. The real fix is to skip the whole copy when the outbox is known to be in step. That needs a replay at the start, and the tests of damage to be extended to it.
