# MW3: a former machine did not hand its deleted mail to a pair that had been restored

**Fixed.**

- **Found by:** an independent reading of the receipt.
- **Showed:** a replaced machine has handed over all. The pair then loses both disks, and is restored from an older backup. The machine hands over its live mail again, and says that it may be wiped. Neither side has the deleted mail since the backup.
- **Cause:** it kept in memory how far each bin had got, for as long as it ran.
- **Fix:** it forgets that whenever the other side has started anew.
- **Test:** `TestDeletedMailIsHandedOverAgainToAPairThatIsRestored`.
