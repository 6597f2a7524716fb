# S2: a recovery restarted itself for ever, and deleted `meta-damaged`

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** 72 recoveries in 8 s, with the outbox's base and the manifest damaged.
- **Cause:** the draft stayed behind the outbox's last frame, was called damaged, and took the original's place.
- **Fix:** the draft records the epochs whose frames it has used, and no later start holds those against it. A draft that has not served is thrown away and made again, and if it is damaged the start fails. What an earlier recovery set aside moves to `meta-damaged/earlier`.
- **Cost:** room, until the operator deletes `meta-damaged`. A new key, `e`.
- **Test:** `TestARecoveryEndsThoughTheOutboxIsDamagedToo`, `TestADraftThatHasNotServedReplacesNothing`, `TestDamagedMetadataIsSetAsideAsItWasFound`. `TestPowerLossAtEverySyncOfARecovery` now deletes every table, and asserts that there was a recovery.
- **Attack:** a recovery without a manifest on a full tmpfs ended, with all mail. What it had set aside misled the next one: see [S3](S3-damaged-outbox.md).
