# PC4: status stayed critical about a loss that a stand-in had made good, if the new disk's server restarted

**Fixed.**

- **You see:** `acknowledged changes may be lost`, until you acknowledge it, though nothing is missing.
- **When:** The side with the new disk restarts after its peer has read and dropped the lost disk's streams, and before it has noticed that. That is up to a lease.
- **Found by:** test/check, in a round that stopped that side just after the loss.
- **Cause:** A stream that is gone proves something only to a side that has seen it there, as the folder may have been wiped. It kept that in memory.
- **Fix:** The witness keeps it.
- **Test:** `TestTheAlarmAboutALostDiskEndsThoughTheNewOneRestarts`.
