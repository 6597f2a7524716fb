# EB5: after a second restart on a full disk, a lone side opens no INBOX

**Fixed.** Rank 2. Found by an independent test of the fixes of volumes, full disks, backups and imports, at cc496bff.

- **Promise:** D3: a full disk allows reading and deleting. full-disk.md: the reserves are enough for six starts. DS1 is called fixed.
- **How it shows:** The peer is down, and side a has taken 12,000 messages for one account. Another program then keeps its disk full, and it is restarted twice, with no change in between. That user's SELECT gets `NO [UNAVAILABLE] the disk is full`. So does that of another user, who has one new message. After one restart both can read.
  With 4,000 messages reading works, but from the second restart on every STORE and EXPUNGE is refused, with 20 spares left. A linked side holds.
- **Cause:** From the second tight start on, the outbox has one spare of 1 MiB (`Outbox.Borrow`, `PebbleFS.Lend`). It can't be renewed on a full disk, so `NeedsWholeCopy` (storage/store/commit.go) stays true. An account's first write, even a SELECT's, then copies its whole backlog, at some 125 bytes a message.
  Past half of the spare the outbox is `Cramped`. Past all of it `Outbox.Append` waits for room, and so does every sync. By reading, the backlogs of all accounts that are opened add up.
- **1.1.0:** is worse: it opens no port. This is the rest of DS1.
- **Fix:** a tight start reads the outbox. Before an account's first step, its copies there are compared with its log, line for line. If they agree they stand, and only what is new is copied (`store/standing.go`).
  Nothing is taken on trust, so damage, a recovery or a crash between the two syncs only leads to the whole copy, as before.
- **Rejected:** a large spare. After a busy run only one is left, so the third restart would fail alike. Further small ones don't help, as one account's copy is one frame.
- **Cost:** a tight start reads the whole outbox, and keeps its lines in memory until their accounts are opened, or there is room. The reserve is still finite: a large backlog whose copy is not whole spends it.
- **Tests:** `TestALoneSideWithALargeBacklogServesAfterRestartsOnAFullDisk`, which ends with a recovery from that outbox alone, and `TestCopiesStandOnlyIfTheyHaveEveryLine`.
