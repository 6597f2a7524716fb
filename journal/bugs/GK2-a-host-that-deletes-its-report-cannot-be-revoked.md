# GK2: a stolen host that deletes its report can't be revoked

**Fixed.**

- **Found by:** an independent check of the guards, on real processes.
- **Showed:** `host revoke` said "no such host", and the certificate stayed good.
- **Cause:** that of [GK1](GK1-a-host-without-a-report-cannot-be-revoked.md).
- **Fix:** the same.
- **Test:** `TestAHostIsListedAndRevokedWhateverItHasWritten`.
