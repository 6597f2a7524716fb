# U11: one bit in Pebble's log made a recovery drop all logs

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** with the peer's disk lost too, every account went back to the last flush, in silence.
- **Cause:** if Pebble could not replay a log, the recovery hid them all.
- **Fix:** the recovery reads the logs itself, and gives Pebble every sound batch, before the damage and after it. It records that something was left out. A start that is behind its witness looks for such a hole too, as Pebble takes one in a log's last block for its end.
- **Cost:** `meta/logs.go` knows the format of Pebble's logs; a test compares the two.
- **Test:** `TestARecoveryKeepsWhatLiesBeforeTheDamageInALog`, `TestWhatFollowsDamageInALogIsSavedThoughPebbleWouldOpenIt`, `TestTablesAndLogsSayAllWithoutTheirManifest`.
- **Left:** the damaged batch itself is gone, if no peer has it. That may be a delivery or a deletion.
- **Attack:** it held against random bits, cuts and zeros in the log, alone and with the manifest. With the outbox, see [S3](S3-damaged-outbox.md).
