# OT5: with new metadata, an unmounted volume passes for a new one, and its mail goes to the root disk

**Open.** Rank 3. No fix has been tried.

- **You see:** Mail is written to the root disk, and status says OK.
- **When:** A volume is not mounted during `restore server` or `volume accept`.
- **What to do:** Mount every volume first.
- **Found by:** an independent test of the operator's tools.
- **Cause:** only `volumes.json` lists the living volumes, and it went with the metadata. So `judgeUnlabelled` (volume/volume.go) takes any empty folder.
- **A lead:** list the living volumes in each label too. Or, if there is no roster and some volume has a label, have the operator accept each one that has none.
- **Test:** its script in test/known, which is expected to fail.
