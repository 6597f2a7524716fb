# J38: a side that alone had stored a meeting was refused as a spare

**Fixed.**

- **Found by:** the simulator, seeds 4916 and 14676 of 30,000.
- **Showed:** a side came up as a new machine, or without its witness. It stored its meeting, and the peer crashed or was cut off first. It then served clients, as it may. When the peer came back it needed `admit`, which dropped their changes.
- **Cause:** the peer knew only the former machine's number, so it saw a used copy of the disk.
- **Fix:** a disk that lacks nothing is taken if its last meeting was with this side, in a run that its own witness has. A copy on another machine has no such run, and a meeting with a clone names a start that this side never had.
- **Cost:** an unused spare is the side from when it has stored a meeting, and no longer only from when both have. A knock still keeps it out, and so does any later sync of the real side's.
- **Test:** three rows of `TestWhichMachinesASoundSideLinksWith`; `TestASideThatAloneStoredAMeetingIsNoSpare`. Not reproduced on real processes.
