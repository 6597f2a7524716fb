# KN13: after a volume had been away, a lone side's backups lacked its mail

**Fixed.**

- **Found by:** a check of the documented limits.
- **Showed:** a volume was away for 3 s. Clients read all ten messages, and a backup had none of them.
- **Cause:** segments whose files had gone were forgotten until the next start, and their bodies stayed marked as damaged.
- **Fix:** a missing segment that the index names is awaited. When its file is back at full length, on the very folder that was locked, it is listed again, and its marked bodies are read and cleared.
  Listing every file that appears was rejected: one that the index doesn't name would pass for garbage, and may be a message that is being written.
- **Found on the way:** collection took a file that it couldn't open for empty, and removed it. If the volume came back between those two calls, live mail went. It now leaves such a file, and all of a missing volume.
- **Cost:** what was marked is read once. A volume that returns as another device still needs a restart.
- **Tests:** `TestAFileThatWasAwayCountsAgainWhenItIsBack`, `TestCollectionRemovesNoFileThatWasAwayAsItLooked`.
