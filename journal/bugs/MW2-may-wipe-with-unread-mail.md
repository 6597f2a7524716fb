# MW2: a former machine could be wiped with mail that it could not read just then

**Fixed.** `may_wipe` was in no release.

- **Found by:** an independent test, which took a replaced machine's files of mail away, and put them back.
- **Showed:** it said that it may be wiped, while the pair listed its mail as lost.
- **Cause:** a body that can't be read is left out of a hand-over, so as not to hold back the rest. But a wrong owner, a bad cable or a late mount reads like damage. A missing volume did keep the disk, but only until it was back, which may be five leases before the next visit.
- **Fix:** a machine that can't read a body which it once stored, and is to hand over, says `keep its disk` until it is restarted. After that only bodies that the pair still lacks count.
- **Test:** `TestAMachineIsKeptIfItCouldNotReadWhatThePairLacks`.
