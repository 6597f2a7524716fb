# SF1: a new metadata disk saved purged mail for good, if the pair had ever had a gap

**Fixed.** Rank 2. Found by an independent test of the fix of [K6](K6-damaged-manifest.md), which caused it.

- **Promise:** D51: none is kept after `--purge`.
- **Showed:** a gap was acknowledged. Later a message was purged, and a side with a volume got a new disk for its metadata, beside a sound peer. It wrote that message to `unlisted`.
- **Cause:** a pair remembers its gaps for good, and a new data folder took each for one that had just been acknowledged.
- **Fix:** a gap that a disk did not know counts only if that very meeting has made it. That is so when the peer was resumed with no mail, and this side has bodies but no metadata.
- **Tests:** `TestANewDataFolderSavesNoDeletedMailForAGapOfLongAgo`. K6's test now has that other case too.
