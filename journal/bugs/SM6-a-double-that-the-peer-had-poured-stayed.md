# SM6: A double that the peer had poured stayed, if the peer's disk was then lost

**Fixed.**

- **Found by:** the simulator, with seed 6100000225, in which the two ways to rebuild differed. Nobody has shown it on real processes.
- **Showed:** each side's script filed one delivery in its own folder of one name. Side b merged the folders before a's copy had come. That much crossed, and b's disk was lost. After a rebuild through the log, the folder had the message twice.
- **Cause:** a message that the peer had poured was taken for the copy to keep, though it is the double. Side a poured nothing itself, so it never looked again.
- **Fix:** it looks for its own copy, and drops that one's doubles, as it would have after its own merge.
- **Cost:** one lookup for each such message.
- **Test:** `TestADoubleThatThePeerHasPouredIsDropped`.
