# B1: a pipelined POP3 QUIT deleted mail that had not left the server

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** after `RETR 1`, `DELE 1` and `QUIT` in one write, the message was deleted on both disks while no byte of it had been sent. A crash then lost it. Without the DELE it was marked `\Seen`.
- **Cause:** answers stay in the session's buffer while another command is waiting, and QUIT made its changes first. It is [I2](I2-seen-but-unsent.md)'s mistake, in POP3.
- **Fix:** a session that has read mail flushes before QUIT changes anything, and changes nothing if that fails.
- **Cost:** one more write.
- **Test:** `TestAQuitChangesNoMailThatHasYetToLeaveTheServer` (`stories`).
- **Again:** an independent test of the known limits cut a slow line after 6 KB of 300. The kernel had taken the rest, so the message was deleted. We had thought that a server can't tell.
  It can: QUIT now waits for [a receipt](../receipts.md). The test is `TestAPipelinedQuitDeletesOnlyMailThatHasArrived`.
- **Later:** [KL5](KL5-a-proxys-receipt-passed-for-the-clients.md), behind a proxy.
