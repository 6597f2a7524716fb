# J36: a snapshot that nobody had used was refused

**Fixed.**

- **Found by:** [the simulator, once it was stricter](../checks/attack-drills.md).
- **Showed:** a snapshot was taken during an outage, and the side was restarted or restored before the outage ended. When the machine was later rolled back to it, it needed `admit`, which dropped its changes.
- **Cause:** a side brought only its last use to a meeting, so the peer didn't know the one in the snapshot. The simulator missed it, as an admission excused any undone change.
- **Fix:** it brings the last eight. The simulator excuses nothing for an admission now, and fails if a side is refused that was neither rolled back nor resumed.
- **Test:** a row of `TestWhichMachinesASoundSideLinksWith`; seed 772.
