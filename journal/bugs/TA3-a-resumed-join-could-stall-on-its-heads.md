# TA3: a join that had all crossed could still outlast each short link

**Fixed.** Found by repeating S56's test, which failed once in 68 runs. No release had it.

- **Showed:** After a split brain, links of 70 KB ended the join in 5 links, or else in 10 to over 18. It was the latter if a link ended just as the verdict began to take effect, as the report is then twice as long.
- **Cause:** By then nothing new crossed. But 23 KB of handshakes, and the heads of 142 frames with their answers, filled each link, so it ended only by luck. A head differs from the last link's every 20 bytes or so, which leaves no stretch to name.
- **Fix:** A head repeats the last one on its own link. So a frame that has been spelled short is packed with its account's last few as the dictionary, as short frames are. Its reader needed no change. That case now takes 7 or 8 links, in 25 of 48 runs, and the rest take 5.
- **Not chosen:** to allow the test more links, or longer ones. It is unchanged.
- **Still so:** each link must carry its handshakes, and a little for each 256 entries.
- **Tests:** `TestALargeJoinGoesOnWhereItBrokeOff`, `TestAFrameThatHasCrossedBeforeDoesNotRepeatItsHead`.
