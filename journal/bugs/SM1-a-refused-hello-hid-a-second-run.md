# SM1: A hello that was refused could hide that a disk had run twice

**Fixed.**

- **Found by:** the simulator, with seed 34522. Nobody has shown it on real processes.
- **Showed:** a machine went back to a snapshot with its memory, served clients, and was turned away as it was behind. Half a second later it had synced enough to seem current, and linked with no rebuild.
- **Cause:** the proof of a second run is that the peer knows of a position which this run has never sent. The refused hello happened to come from just that position, and so counted as having told it. A machine that calls again and again passes through every position.
- **Fix:** the peer stores nothing of a hello that leads to no meeting. So `Disk.KeepProof` records the position that the peer knows as one that was never sent. To take the disk for old at once would have been simpler. But a refused machine may be the real one, in a fork, and would then stop serving.
- **Cost:** one sync, at the first such refusal.
- **Test:** `TestAHelloThatLedToNoMeetingDoesNotAccountForWhatThePeerKnows`, and the seed in `TestARefusedHelloDoesNotHideThatADiskHasRunTwice`.
- **Left:** a hello from that very position which gets no answer at all still counts as told. And a disk keeps only its sixteen longest silences.
