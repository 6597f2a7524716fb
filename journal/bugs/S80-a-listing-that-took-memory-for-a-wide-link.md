# S80: a listing took headers in memory for a wide link

**Fixed.** It was never released.

- **Found by:** [the attack on the stream](../checks/attack-the-stream.md).
- **Showed:** a client listed the first 128 of 2,200 messages that were still on the peer, and then all of them. At 64 KiB/s it heard nothing for 9.5 s, and another account's FETCH of one small message took 8.6 s.
  Without the first listing those were 2.0 and 1.9 s. At 256 KiB/s they were 2.5 and 2.1 s, against 0.6 and 0.5.
- **Cause:** each order of headers is sized by how long the last one took. The first listing's headers were still in memory, and took no time, so the next order was of 1,000.
- **Fix:** only the headers that had to cross for an order count. Merely limiting the growth would have moved the fault to a longer first listing.
- **Test:** `TestHeadersThatWereListedBeforeDoNotPassForAWideLink`.
