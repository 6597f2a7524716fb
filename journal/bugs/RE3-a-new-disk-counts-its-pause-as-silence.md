# RE3: a side with a new disk counts its own pause as its peer's silence, and lets a locked user in

**Fixed.** Found by an independent test of a pair under load and faults.

- **Breaks:** D44: a machine that may have missed a lock checks no sender. Also D46 and D47.
- **Shows:** side b starts with an empty disk, and is paused before it has linked. An account is locked on a. When b goes on it can reach a, but it tells Postfix at once that the locked user may send.
  Under load, with no cut at all, a revoked app password logged in over IMAP, and users who had been unlocked were told that their passwords were wrong. With its own disk b waits, and refuses the locked user.
- **Cause:** `Replica.Contact` (internal/replication/replica/contact.go) calls a side alone if its disk may not serve and `time.Since(s.since)` is a lease or more. That time includes the pause.
  It also ignores the lease's grace for a handshake that is under way. So `Roster.informed` opens the gate. A fix for RE1 in the lease would leave this.
- **1.1.0** lets the user in too, as it has no gate.
- **Fix:** `Contact` also waits for the end of the side's [listening](../listening-after-a-pause.md), which a pause begins again and a handshake lengthens.
- **Cost:** with its peer out of reach, such a side's recipients wait 2 s after a pause.
- **Test:** `TestANewDiskDoesNotCountItsPauseAsListening` (`protocol`) has the rule. Only the script that found the bug pauses a whole server.
