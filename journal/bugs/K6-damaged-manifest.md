# K6: one flipped bit while the other disk was being replaced destroyed all mail, in silence

**Fixed.**

- **Showed:** 0 of 200 messages were left, their sound bodies were collected 24 s later, and `status`, `loss` and `verify` said OK.
- **Cause:** a recovery ended with its rebuild, even by an empty peer, and nothing recorded what it had left out. Also, no scrub read the MANIFEST, and a failed open could delete tables.
- **Fix:** a meeting with no sound disk, a `resume` on an incomplete recovery, and a recovery that may have lost unconfirmed changes are each stored as a gap ([O1](O1-source-lost-in-a-rebuild.md)). Until `twinbox loss acknowledge`, both sides keep every body, `status` and `verify` are critical, and `loss` says what may be missing. Beside a sound peer an ordinary recovery still needs no operator. For the files, see [Damaged metadata](../../docs/runbook/damaged-metadata.md).
- **Cost:** no space is freed until then, even on a full disk.
- **Test:** `TestBugK6...` (`node`, `cmd/twinbox`), `gap_test.go` (`node`) and `TestAGapIsCriticalUntilItIsAcknowledged`.
- **Left:** no command turns a kept body that has lost its record back into a message. Only a backup or another disk does.
