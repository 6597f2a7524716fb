# K3: a power cut that tore the log's end lost a change that the outbox held

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a delivery lost, deleted mail back, and a UID given to two messages.
- **Cause:** Pebble and the outbox were synced side by side, so a start had to accept Pebble one sync behind, and could not tell that from damage.
- **Fix:** a frame is now written only after Pebble's sync has ended. A frame that Pebble lacks is therefore damage, and the recovery replays it. A commit that shows UIDs under a mark gets a frame too, though it has nothing to copy. The trial's wait for the witness is gone: beside a slow witness it cured nothing. To replay a frame with no recovery would not do, as frames hold neither UIDs nor the index of bodies.
- **Cost:** a sync that adds a frame takes two syncs of the disk in a row: each change while apart or beside a lagging peer, each IMAP change, and UIDs shown ahead of the peer. Not measured. Frames have a new field (5); those without it are judged as before.
- **Test:** `TestAChangeThatTheOutboxHasSurvivesAPowerCutThatDamagesTheLog`, `TestAChangeSurvivesATornLogBesideASlowWitness`, `TestALostSyncThatIssuedUIDsIsNoticed`, and the guard `TestAWitnessThatSyncsSlowlyDelaysNoDelivery`.
- **Attack:** it held. No start after a loss of power at random writes found damage. `twinlab scenario slow-disk` (all four cases), `silence`, `restart` and `chaos --timing` kept their limits.
