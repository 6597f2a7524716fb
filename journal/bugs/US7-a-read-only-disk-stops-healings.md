# US7: one read-only disk stops every healing that goes to its host

**Fixed.**

- **Found by:** a provider's work on a fleet, done by the manual, under a real systemd.
- **Showed:** the seed went to that disk, which had most room, and never began.
- **Cause:** the agent's survey only read.
- **Fix:** it also asks the kernel whether it may write there. It writes nothing, as a thread that hangs on a frozen disk would keep the agent from restarting.
- **Left:** a disk that fails writes, and is not marked read-only, still gets the seed. That pages `failing`, and `side move --to` takes it elsewhere.
- **Test:** `TestAVolumeThatIsReadOnlyIsDead`.
