# RB1: a new disk for the metadata destroys the bodies that the old one needs

**Fixed.** Rank 2. Found by an independent test of status, the alerts and the runbook, at bb528ba6.

- **Promise:** B1, D1, D30 (collection removes no live mail), D31, D55. replace-a-disk.md says that a lost disk which can still be read hands its mail over, "at any later time too".
- **How it shows:** Side b has a volume, and takes 20 messages while apart. Its metadata's disk drops out. The operator follows volumes.md: an empty disk, `volume accept`, a start. Status says OK.
  Within about 25 s, collection removes the 20 bodies from the sound volume. The old disk is then put back, and all 20 are "lost on both sides". With no volumes, the same steps lose nothing.
- **Cause:** `Store.takeVolumes` (storage/store/volumes.go) indexes the bodies, but no record names those that the peer never got. The rebuild from a sound peer makes no gap, so they are collected once it ends.
  The side knows better: `warnOfUnsent` (open.go) logs `messages=20`, and says "put it back if you can".
- **1.1.0:** has it too.
- **Fix:** a start beside volumes that have mail records a gap, `replaced_metadata`, if its data folder is behind a witness that has counted unsent mail. So it does if the folder was replaced and the witness is lost. No body is collected until `loss acknowledge`.
- **A false alarm, avoided:** the witness also counted mail that was still waiting for the peer, and had no answer yet. Nearly any loss of that disk under load would have needed an operator. It now counts only once an answer has rested on this disk alone.
- **Cost:** status is critical, and neither side frees space, until then. A peer with 1.1.0 keeps the gap, but calls it `no_sound_disk`.
- **Tests:** `TestAVolumeKeepsTheMailOfADataFolderThatWasReplaced`, `TestMailThatWasOnlyInFlightMakesNoGapBesideAVolume`.
