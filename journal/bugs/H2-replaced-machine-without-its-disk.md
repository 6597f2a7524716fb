# H2: a replaced machine that had booted without its disk said to switch it off

**Fixed.**

- **Found by:** attacking another fix.
- **Showed:** a replaced machine booted with its witness, but with its data disk unmounted. Status said "it has handed over all that it held", though that disk had the only copy of some mail.
- **Cause:** an empty folder has nothing to hand over, and being replaced hid the advice to mount the disk.
- **Fix:** status says to keep the disk and mount it, and `handed_over` is false.
- **Cost:** none.
- **Test:** `TestAReplacedMachineWithoutItsDiskIsStillNeeded` (`cmd/twinbox`).
- **Attack:** read, and its test repeated. Nothing was found.
