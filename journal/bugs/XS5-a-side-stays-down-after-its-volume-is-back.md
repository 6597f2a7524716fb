# XS5: under systemd, a side stays down for the whole grace after its volume is back

**Fixed.**

- **Found by:** a check of what is assumed of etcd, systemd and Linux, on real processes.
- **Showed:** the pair was on one copy, with its disk mounted and sound.
- **Cause:** systemd stops a unit with its mount, and the agent started a side again only once it was dead.
- **Fix:** the agent starts one whose volume it has seen go and come back. One that a person has stopped is left alone for the grace.
- **Test:** `TestASideIsStartedAgainOnceItsVolumeIsBack`.
