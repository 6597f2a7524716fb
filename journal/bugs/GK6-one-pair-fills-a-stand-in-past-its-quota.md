# GK6: one pair can fill a stand-in's disk past its quota

**Fixed.**

- **Found by:** an independent test of the guards that were new in 1.3.0.
- **Showed:** a pair with a quota of 1 MiB stored 99 MiB as names in raises, and another pair's side found the stand-in full.
- **Cause:** only the number of raises was bounded, and that after a quadratic merge.
- **Fix:** a petition, and all the registers of one key, have at most 1 MiB. The oldest register gives way, which its pair takes for an emptied registrar. `Register.Serve` bounds the names, for etcd too, and the merge is linear. That megabyte is beside the quota on purpose: a full stand-in must still take raises.
- **Test:** `TestAPairsRegistersStaySmall`.
