# G50: a machine that is out of service let locked users send

**Fixed.** 50b7ed17 had no check for this either, so by its code it did the same with an old password.

- **Found by:** [the attack on login rules](../checks/attack-logins.md), on real processes.
- **Showed:** a lone pair's machine that had been replaced, stood by, or was new and cut off told Postfix that a locked account's password was right. Its IMAP said `UNAVAILABLE`.
  The first two never hear of another command, and HAProxy's check took all three for healthy.
- **Cause:** the other services are refused as they open the mailbox. A sender opens none, so only the machine's own account file had a say.
- **Fix:** such a machine hangs up on `sasl.listen`, also on connections from before. A side that has lost only its disk still has its accounts, and goes on. So does one after `twinbox resume`, and a fleet's, which follows the directory.
- **Not taken:** answering each login with 454. HAProxy would go on sending all of them to a new side a, though b could check them.
- **Left:** a replaced machine that can't reach its peer takes itself for a side that is apart, and serves as one. That is a limit. Its disk, its witness and its silent peer are just what they would be in a partition, in which it must go on serving. So no rule on a lone pair's machine can refuse the one and not the other.
- **Tests:** `TestANewMachineChecksNoSenderUntilItHasHeardItsPeer` and `TestAReplacedMachineChecksNoSender`.
