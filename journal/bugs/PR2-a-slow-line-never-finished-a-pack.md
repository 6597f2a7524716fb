# PR2: on a line under 1.9 Mbit/s, no pack ever reached the bucket

**Fixed.**

- **Found by:** an independent test of the off-site copy.
- **Showed:** every upload ended at about four fifths, after 572 s, and the next round began from nothing.
- **Cause:** a request had a minute plus its size at 32 KiB/s, but eight share the line.
- **Fix:** each byte that moves postpones the end, by a minute plus the time taken so far. A plain minute would not do: the buffers on the way hold megabytes, which drain unseen. For the same reason an upload keeps its old allowance as a floor.
- **Cost:** a request that stalls late is given up later than before.
- **Test:** `TestARequestOnASlowLineIsNotGivenUp`, beside `TestAnUploadThatStallsIsGivenUp`.
