# VT2: a stand-in never got the mail of a volume that had been missing

**Fixed.** It was in no release.

- **Found by:** an independent test, in which a stand-in caught up while a volume was unmounted.
- **Showed:** the volume came back, and status said that nothing was on one disk. The machine was then lost, and all four messages from that volume with it.
- **Cause:** such bodies are passed over, so as not to hold back later changes. But the stream's cursors covered them, in the next run too.
- **Fix:** the stream notes that it lacks some. The side then counts as exposed, no run goes on from that stream, and a new one begins once all volumes are there.
- **Cost:** all that the peer lacks is lodged a second time.
- **Test:** `TestWhatAStandInMissedWhileAVolumeWasAwayIsLodgedWhenItIsBack`.
