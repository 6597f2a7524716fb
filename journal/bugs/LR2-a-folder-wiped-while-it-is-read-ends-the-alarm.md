# LR2: the alarm about a lost disk ended if its stand-in's folder was wiped while the peer read it

**Fixed.** Found by an independent test of PC4's fix. The folder was wiped in a restart, 10 s into a slow reading.

- **Showed:** The alarm `acknowledged changes may be lost` ended by itself, though they were lost.
- **Cause:** A stream that was seen and is gone passed for one that the peer had dropped. Before PC4's fix a restart made the side forget that it had seen it.
- **Fix:** A stand-in lists its last 32 dropped streams. The witness names the streams that were seen, and the alarm lasts until those very ones are listed as dropped.
  Its sector has room for four hashes. That is enough, as a wipe takes all of a stand-in's streams at once, and the next stream is watched when one has been dropped.
- **Of the same kind:** a second lost disk's streams ended the alarm about the first too, even if that one's had never been seen. They no longer do.
- **Still so:** if a stand-in is wiped between the drop and the next listing, the alarm stays though nothing is lost. A single file that is deleted by hand from among more than four may go unnoticed.
- **Tests:** `TestTheAlarmAboutALostDiskOutlastsAFolderThatIsWipedUnread`, `TestOnlyADropMakesALostDisksStreamGood`.
