# VT5: a volume dies beside a peer that is being rebuilt

**Open.**

- **You see:** A missing volume's mail is reported as lost. It returns under new UIDs when the volume does.
- **When:** The volume is away for `volume_grace` while the peer is being rebuilt.
- **What to do:** Mount it again.
- **Found by:** [a reading](../checks/volumes-read.md).
- **Cause:** `Absence.PeerCurrent` is true once the peer has the records, though it has none of those bodies.
- **Why not simply wait:** the rebuild waits for that volume's bodies, and ends only when it is back or dead. With a disk that is really dead the pair would be "catching up" for good, for which the healer pages nobody.
- **A lead:** `AwaitsOperator` for this case, with a page of its own.
- **Test:** `TestAVolumeDoesNotDieBesideAPeerThatHasNoneOfItsMail`, which is expected to fail.
