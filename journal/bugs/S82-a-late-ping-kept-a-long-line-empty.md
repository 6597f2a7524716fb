# S82: pings that waited for a processor kept a long line empty

**Fixed.**

- **Found by:** tracing [a loss at 1 Gbit/s and 80 ms](../keeping-the-stream-full.md#narrow-and-long-links).
- **Showed:** on busy cores the window took over 2 s to reach the 10 MB that such a line holds. Meanwhile 8 to 18 runs of bodies always waited for it.
- **Cause:** the window grows quickly for as long as pings find no queue. One ping that was 5 ms late ended that, and it took five prompt rounds to come back. While accounts join, some ping of nearly every round waits that long for a processor.
- **Fix:** a late ping itself earns no quick growth, as before. But only a whole round of late ones ends it. Behind a real queue all are late, so the window stops as soon as it did.
- **Test:** `TestPingsThatWaitForAProcessorDoNotKeepALongLineEmpty`. With three pings in four late, the model's line is full after 1.5 s, where it took 3.5 to 4.
- **The price:** a busy pair now overshoots once, as a calm one always has. In the model that is a queue of 66 ms, against the calm pair's 79.
