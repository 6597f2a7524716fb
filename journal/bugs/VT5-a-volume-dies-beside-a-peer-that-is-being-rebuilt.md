# VT5: a volume died beside a peer that was being rebuilt

**Fixed.**

- **Found by:** [a reading](../checks/volumes-read.md).
- **Showed:** a volume was away for `volume_grace` during the peer's rebuild. Its mail was reported as lost, and returned under new UIDs when the volume did.
- **Cause:** a volume died once the peer was current. That is as soon as it has the records, though it has none of those bodies.
- **Fix:** a volume dies only beside a disk that has had all our bodies once. The disk's own state says "rebuilt" when the records have crossed, so the store keeps the birth of the last peer's disk beside which the pair was safe.
  Until then the volume is `only_copy`, status is critical and names the way out, and a host's side is `ailing`, for which the healer pages.
- **Rejected:** waiting whenever the peer lacks any body. One message of an outage would then keep a whole volume's mail on one disk until somebody came.
- **Cost:** if the disk is really dead, the peer's rebuild ends only after `twinbox volume accept`. That takes two lost disks in one pair.
- **Test:** `TestAVolumeDoesNotDieBesideAPeerThatHasNoneOfItsMail`, `TestAVolumeDiesBesideAPeerWhoseRebuildHasEnded`.
