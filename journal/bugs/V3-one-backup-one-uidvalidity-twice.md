# V3: a backup that was restored twice gave one UIDVALIDITY twice

**Fixed.**

- **Found by:** an independent check of the operator's tools.
- **Showed:** a pair had recovered from the loss of both disks, so its UIDVALIDITYs were weeks ahead of the clock. Its next backup was restored on new machines, and later once more. UID 2 named another message each time (B5, D6).
- **Cause:** with no witness left, the new UIDVALIDITY came from the backup's counter or the time of day, whichever was higher. So it followed from the backup alone.
- **Fix:** a counter that is ahead of the clock goes further by the time of day, modulo 2^20 s. That holds for an account's counter, and for the pair's base, which accounts that the backup lacks take.
- **Cost:** the second UIDVALIDITY can be lower than the first, as D8 allows after two lost disks. They are equal by a chance of about one in 100,000. Four scenarios show other UIDVALIDITYs, and nothing else new.
- **Test:** the tests marked `Bug V3` (`merge`, `protocol`). The check's case passes too.
- **Attack:** another check found that `resume` did not time the base, so such an account still had one UIDVALIDITY twice. It does now.
