# SD10: mail that was moved to a shared folder and back outlives its deletion, if the mover's disk is lost just as the sides meet

**Open.** Rank 2. No fix has been tried.

- **You see:** A deleted message is back in a folder where it had been.
- **When:** The other side moved it to a shared folder and back while apart. The next link broke half way, and that side then lost its disk.
- **What to do:** Delete it again.
- **Found by:** the simulator's seed 9400046832, once in some 150,000 such stories. It was not tried on real processes.
- **Cause:** The mover deletes the returned copy when it hears of the deletion (`deleteReturned`). No client is answered for that, so it is not lodged, and here it never crossed. The deleting side acts for a lost disk only on what a stream or a hand-over brings (`deleteReturnedForLostDisk`). But the copy had come over the link, and the stream was dropped.
- **A lead:** The deleting side notes such a copy as it arrives, as it notes an `Escape`, and acts on that if the mover's disk is lost before it has answered the deletion.
- **Test:** `TestAReturnedMessageStaysDeletedThoughTheMoversDiskIsLost`, which is expected to fail.
