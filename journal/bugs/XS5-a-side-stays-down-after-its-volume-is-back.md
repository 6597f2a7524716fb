# XS5: under systemd, a side stays down for the whole grace after its volume is back

**Fixed.**

- **Found by:** a check of what is assumed of etcd, systemd and Linux, on real processes.
- **Showed:** the pair was on one copy, with its disk mounted and sound.
- **Cause:** systemd stops a unit with its mount, and the agent started a side again only once it was dead.
- **Fix:** the agent starts a side that is down every 5 s, while its volume is there. We first started only one whose volume it had seen go. The script still failed: where mounts are private, as in a container, the agent's unit keeps its own.
- **Cost:** to keep a side down by hand, give `host stop` first.
- **Test:** `TestASideIsStartedAgainOnceItsVolumeIsBack`.
