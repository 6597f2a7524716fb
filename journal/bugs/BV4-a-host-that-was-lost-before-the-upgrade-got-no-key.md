# BV4: a host that was lost before the upgrade got no new key

**Fixed.** The rule was in no release.

- **Found by:** an independent test of the fix of FH17, on real hosts.
- **Showed:** a host that was lost under 1.3.0 got no key after the upgrade and a change of keys, and never handed over.
- **Cause:** an order of 1.3.0 names no former host.
- **Fix:** the healer adds a host that is `lost`, if both the pair's record and that host's last report say that it had a side.
- **Left:** if the key was changed under 1.3.0 and the host is back already, it is not `lost`. Stop its agent, run `host lost`, and start it.
- **Test:** `TestAHostThatWasLostUnderAnEarlierReleaseIsFormer`.
