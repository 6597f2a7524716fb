# LG2: `admit` said that it took a stream's locks, and did not

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** the locked account logged in on both sides.
- **Cause:** a doubtful stream's commands were only logged, admitted or not.
- **Fix:** their restrictions are taken, as from a spare.
- **Test:** `TestAStreamThatIsAdmittedWithoutItsChangesBringsItsLocks`.
