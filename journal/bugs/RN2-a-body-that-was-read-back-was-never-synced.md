# RN2: a body that had been read back was never synced if its volume then refused a write

**Fixed.**

- **Found by:** [reading the ring](../checks/the-ring-read.md), before any release had it.
- **Showed:** an import or `verify` read a new body back, the volume refused the next write to that segment, and the power failed. The body was gone from that side.
- **Cause:** a read-back writes the body to its file with no sync, and lets go of it. After a refused write there was no sync, only the bodies still in memory were stored anew, and the ring's room was used again.
- **Fix:** a refused write is followed by a sync if the file has such bodies.
- **Test:** `TestABodyThatWasReadBackOutlastsARefusedWriteAndAPowerCut` (`internal/storage/store`).
