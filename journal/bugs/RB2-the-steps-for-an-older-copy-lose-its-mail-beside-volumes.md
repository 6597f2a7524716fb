# RB2: beside volumes, the steps for an older copy lose its mail

**Fixed.** Rank 2. Found by an independent test of status, the alerts and the runbook, at bb528ba6.

- **Promise:** B1, D1, D30, D31. No disk is lost, so no limit applies. replace-a-disk.md, "An older copy is mounted": "keep that data folder: it has the latest deliveries".
- **How it shows:** Side b has a volume, and its peer is away. It runs on an older copy of its data folder, after the `volume accept` that the refused start names. It acknowledges 20 messages.
  The operator keeps that folder, starts on the right one (which needs `volume accept` again), waits for OK, and 45 s later runs on the older one once more. All 20 messages are gone. With no volumes, the same steps lose nothing.
- **Cause:** As RB1. The deliveries' bodies are on the volume, not in the folder that was kept. The right metadata names none of them, so collection removes them. See `Store.takeVolumes` in storage/store/volumes.go.
- **1.1.0:** has it too.
- **Fix:** that of [RB1](RB1-a-new-metadata-disk-destroys-the-bodies-that-the-old-one-needs.md). The witness has followed the older copy, so the right disk is behind it too.
- **Test:** `TestAVolumeKeepsTheMailOfADataFolderThatWasReplaced`.
