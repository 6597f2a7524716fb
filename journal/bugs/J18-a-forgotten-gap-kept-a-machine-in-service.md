# J18: after a second loss of both disks, a replaced machine was never told so

**Fixed.**

- **Found by:** an independent check of the commands.
- **Showed:** a pair had had a meeting with no sound disk. Later one side was restored from before that, or resumed with no mail, and the other got a new machine.
  When the old one booted it handed over nothing, answered IMAP, and took deliveries that never reached the pair.
- **Cause:** a machine that the pair has no record of was told only if the pair knew of all its gaps. Here each knew of one that the other lacked.
- **Fix:** a linked pair tells every unknown visitor to stand by, and names it in status. After `twinbox admit` it hands over all its mail. See [Spares](../spares.md).
- **Tried:** comparing the gaps' dates. Alone, that dismissed the wrong machine ([J25](J25-the-later-gap-dismissed-the-only-side.md)). With more conditions, as in 1.0.0, it missed
  a pair of two new machines, and a wrong clock. That rule is gone.
- **Cost:** the hand-over takes a command, also in the case that the dates had covered.
- **Test:** the tests marked `Bug J18` (`protocol`), and `TestTwoSparesThatHaveLinkedDismissNobody`.
