# FH17: after `rotate-keys`, a lost host that came back could not hand over, and nothing said so

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real hosts.
- **Showed:** `fleet rotate-keys` ran while a host was `lost`. When that came back, its ten messages never came, and status said OK.
- **Cause:** with the old key its side reaches neither etcd nor the pair.
- **Fix:** the healer's order names the hosts that have had a side, until they report none. Such a host's agent fetches the pair's present key, and restarts the side, which hands over. See [last copies](../last-copies.md).
- **Cost:** a change of keys shuts out a lost host only with `host revoke` or `host remove`. The command names each.
- **Test:** `TestAFormerMachineHandsOverAfterAChangeOfKeys`, `TestOnlyAHostThatHasHadASideAndMayStillHaveItIsFormer`.
