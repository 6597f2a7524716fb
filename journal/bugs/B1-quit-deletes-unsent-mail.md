# B1: a pipelined POP3 QUIT deleted mail that had not left the server

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** after `RETR 1`, `DELE 1` and `QUIT` in one write, the message was deleted on both disks while no byte of it had been sent. A crash then lost it. Without the DELE it was marked `\Seen`.
- **Cause:** answers stay in the session's buffer while another command is waiting, and QUIT made its changes first. It is [I2](I2-seen-but-unsent.md)'s mistake, in POP3.
- **Fix:** a session that has read mail flushes before QUIT changes anything, and changes nothing if that fails.
- **Cost:** one more write.
- **Test:** `TestAQuitChangesNoMailThatHasYetToLeaveTheServer` (`stories`).
- **Left:** POP3 can't tell that a client has what the kernel has taken. A client that must be sure waits for the message before its QUIT.
- **Attack:** read again; nothing was found.
