# GK1: a host that has joined and not reported can't be listed, revoked or removed

**Fixed.**

- **Found by:** an independent check of the guards, on real processes.
- **Showed:** its certificate outlasted `fleet token`, and it was later given a new pair's key. Its name was taken for good.
- **Cause:** the commands knew hosts only by their reports, which hosts write.
- **Fix:** `host list`, `revoke`, `lost` and `remove` also go by certificates and wishes, which only root writes. The healer doesn't: its role can't read certificates, and a host without a report is given nothing.
- **Test:** `TestAHostIsListedAndRevokedWhateverItHasWritten`.
