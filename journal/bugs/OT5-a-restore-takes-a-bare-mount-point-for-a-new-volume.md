# OT5: with new metadata, an unmounted volume passed for a new one, and its mail went to the root disk

**Fixed.**

- **Found by:** an independent test of the operator's tools.
- **Showed:** `restore server` labelled a bare mount point and wrote mail there, and status said OK.
- **Cause:** only `volumes.json` lists the living volumes, and it went with the metadata.
- **Fix:** where the labels show that the roster is lost or old, each empty volume needs `twinbox volume accept` (`doubtBlanks`). A restore takes that word too.
- **Rejected:** listing the living in each label. It is more to store and to keep in step, and a replaced disk would need the same command.
- **Left:** if no volume at all is mounted, nothing tells that from a new machine.
- **Test:** `TestWithNewMetadataABareMountPointIsNoNewVolume`.
