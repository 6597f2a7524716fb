# DD1: retried deliveries kept a large account from being healed

**Fixed.**

- **Found by:** [the healing of ten million messages](../healing-measured.md#a-pair-of-ten-million-messages).
- **Showed:** a pair of 9.8 million messages lost a host. Eight minutes later its busiest account had still not joined, and both sides deferred its mail. On the survivor, 4,000 deliveries and 18,900 questions from the peer waited for that account's lock.
- **Cause:** a lost disk marks a folder as one that withholds numbers. Each retry then read the whole log for messages that had been withdrawn for want of its body, which took 0.2 s. The waits made more retries. The code is as in 1.3.0.
- **Fix:** an account that has found no such message doesn't look again until it withdraws one.
- **Left:** while one is withdrawn, each retry still reads the log. And a question about scripts waits for the lock even once its asker has gone.
  With the fix such a pair heals, but [that account's mail still waits for a minute](../healing-measured.md#a-pair-of-ten-million-messages), probably for [DD5](DD5-each-delivery-did-a-slice-of-the-rebuild.md).
- **Test:** `TestRetriesDoNotEachGoThroughALongLog`.
