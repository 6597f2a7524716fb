# G8: after a recovery, status gave mail on one disk too young an age

**Fixed.**

- **Found by:** whoever ran [the check of the promises](../checks/after-the-third-fixes.md).
- **Showed:** in the check of the promises (D36). A side that was apart recovered its metadata, and `oldest_seconds` began again, and with it the 60 s alarm. The count was right.
- **Cause:** a recovery writes the log afresh, with the time of day. And after any start, the age ran from that start until the monitor had been through the queue once.
- **Fix:** the outbox's copies say since when the peer has lacked their lines, and a recovery takes that, or what the damaged records say. The count at a start notes the earliest such time, for the monitor.
  An earlier build's copies don't say. With those, and no readable records, the age is that of the oldest message in them that the peer lacks.
- **Cost:** six bytes or so in each copy, under a new tag.
- **Test:** the tests marked `Bug G8` (`stories`, `ledger`). D36 then held in ten rounds of `test/check -operator -faults metadata,kill-apart`.
- **Limits:** with an earlier build's copies, mail that was restored or moved in may count as older than it is, and changes that bring no mail count from the recovery.
