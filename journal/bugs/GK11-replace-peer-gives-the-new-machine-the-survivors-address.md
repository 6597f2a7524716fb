# GK11: `replace-peer` gives the new machine the survivor's `host_address`

**Fixed.**

- **Found by:** an independent test of the guards that were new in 1.3.0.
- **Showed:** the file that `replace-peer` wrote had the survivor's `host_address`. A certificate and a key with one name, in two folders, became one file.
- **Cause:** `config.Mirror` dropped only `host` and `peer.advertise`.
- **Fix:** it drops that too. The second file of one name gets its folder's name in front.
- **Test:** `TestTheOtherSidesFileHasNoneOfThisMachinesNames`.
