# DF2: after a restore of etcd, a lost `+` account's mail went to another person

**Fixed.**

- **Found by:** an independent test of the fixes of fleets.
- **Showed:** while its pair was down, mail for the account `ann+shop` went to Ann.
- **Cause:** KN6's fix guarded bounces, but not the reading of an address as a detail.
- **Fix:** routers count vanished names. Servers defer an unknown address with a `+` until the other pairs have reported.
- **Cost:** after a restore, mail with a `+detail` waits for a pair that is down, or for `pair excuse`.
- **Test:** `TestNoAddressIsADetailUntilAllPairsHaveReported`.
