# K11: a repeat after the retry window was swallowed

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** the same bytes came again just as the link ended, got a 250, and were deleted at the join.
- **Cause:** one side pruned the tombstone at once, while the other had yet to hear that the deletion was stored, and so took the repeat for a retry.
- **Fix:** a delivery's tombstone stays for ten minutes after its deletion is agreed, and expires only on a pair that has caught up. A repeat meanwhile takes another identity.
- **Cost:** those ten minutes of one small record.
- **Test:** the tests marked `Bug K11` (`stories`).
- **Attack:** it takes a link that lives for all ten minutes, and carries none of that account's confirmations. A stuck stream ends the link in 8 s, but a queue that moves does not, and behind one the repeat was still lost.
  So nothing expires until the peer has read all the new work that was sent before (`AwaitRead`, `Test...OnALinkThatLived`). That costs a report a minute.
  If the confirmation is later still, the repeat is [told from the tombstone by its date](CT2-a-repeat-is-lost-after-a-long-partition.md) (`TestARepeatIsKeptHoweverLong...`).
