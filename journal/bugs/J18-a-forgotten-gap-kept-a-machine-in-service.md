# J18: after a second loss of both disks, a replaced machine was never told so

**Partly fixed.**

- **Found by:** an outside tester of the commands.
- **Showed:** a pair had had a meeting with no sound disk. Later one side was restored from before that, or resumed with no mail, and the other got a new machine.
  When the old one booted it handed over nothing, answered IMAP, and took deliveries that never reached the pair.
- **Cause:** a machine that the pair has no record of was told only if the pair knew of all its gaps. Here each knew of one that the other lacked.
- **Fix:** a side tells the other if its own gap is no earlier by date, it is the last machine that the other met, and it has met another since. The other then hands over all its mail. Which disk is old at a meeting is decided as before.
- **Still open:** the old machine is not told if both of the pair's machines are new, or if a wrong clock dated the first gap after the second. Stop its successor, and it links.
- **Tried:** the dates alone. That covers two new machines, but dismissed the wrong one: see [J25](J25-the-later-gap-dismissed-the-only-side.md).
  Without the dates, a machine that is rolled back whole to between the two gaps would dismiss its live peer.
- **Cost:** none.
- **Test:** `TestBugJ18...` (`protocol`). Two of them are expected to fail.
