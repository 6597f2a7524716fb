# J18: after a second loss of both disks, a replaced machine was never told so

**Fixed.**

- **Found by:** an outside tester of the commands.
- **Showed:** a pair had had a meeting with no sound disk. Later one side was restored from before that, or resumed with no mail, and the other got a new machine.
  When the old one booted it handed over nothing, answered IMAP, and took deliveries that never reached the pair.
- **Cause:** a machine that the pair has no record of was told only if the pair knew of all its gaps. Here each knew of one that the other lacked.
- **Fix:** the side whose gap has the later date tells the other, which then hands over all its mail. Within one second, the side that the other last met does. Which disk is old at a meeting is decided as before.
- **Cost:** this rests on the clocks at the two meetings. If the first was dated after the second, the old machine is still not told. It may then tell the other side, if that is a new machine too
  and the two meet. That side hands over its mail, and needs `twinbox reinstate`.
- **Test:** `TestBugJ18...` (`protocol`).
