# SD5: a lost disk's stream was never read, if its birth had been given out twice

**Fixed.** It was in no release: 1.2.0 has no stand-ins.

- **Found by:** the simulator's seed 8200056495.
- **Showed:** one stream stayed with its stand-in for good, and held up erasure. Nobody was told of it, though it may have the only copy of acknowledged mail.
- **Cause:** side a took its fourth birth within a run that b already knew, and lodged changes. Then both sides went back to older disks, b to one from before that birth. Their meeting gave out the fourth birth again, and a's rebuild took the lost run into its history, as dealt with. So b saw neither a lower birth nor an unknown run, and waited for a to tell those changes itself. Side a knew that it had never made that run, and left the stream to b.
- **Fix:** on a link, a stream's disk is lost unless the peer's present disk has itself got that far. A run that it has only by a rebuild no longer counts. `MayDrop` and `Judge` now ask the same question. In the seed, the stream is doubtful, as a resumed disk wrote it, and so is kept for the operator.
- **Test:** `TestAStreamIsReadThoughItsBirthWasGivenOutTwice`, and the seed.
