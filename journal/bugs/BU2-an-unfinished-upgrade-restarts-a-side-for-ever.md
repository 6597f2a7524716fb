# BU2: after a `fleet upgrade` that stopped, the agent restarts a healthy side for ever

**Fixed.**

- **Found by:** an independent check of upgrades, on real processes.
- **Showed:** with another package installed, the side restarted 100 times in 30 s.
- **Cause:** the wish never ran out, and no restart could give the side the agent's version.
- **Fix:** it counts only until its deadline, and only while that version is installed.
- **Test:** `TestAnUpgradeLeavesAStopAsItWasAndRunsOut`.
