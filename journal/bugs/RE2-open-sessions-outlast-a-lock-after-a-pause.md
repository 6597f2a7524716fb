# RE2: on a side that was paused, a locked user's open sessions still read new mail and store a script

**Fixed.** Rank 2. Found by an independent test of a pair under load and faults.

- **Breaks:** D46: a lock shuts out every login and session that it should. The side is linked when it answers.
- **Shows:** side b is paused, and two accounts are locked on a. A message comes for one. Their open sessions on b then send commands, and b goes on.
  A FETCH waits for the new link, and returns the message that came after the lock. A PUTSCRIPT with a `redirect` gets OK. A locked account's script still runs, so all later mail goes to that address.
  It shows on loopback, and with a round trip of 60 ms. It is what the fix for AC4 has left.
- **Cause:** only logins and recipients pass `Roster.awaitNews` (internal/accounts/roster/gate.go). A session goes on until `Server.recheck` (internal/server/accounts.go) follows the round that brings the lock.
  The account's mail crosses first, so the commands that have waited for it are answered first.
- **1.1.0** has it too.
- **Fix:** each command of IMAP, POP3 and ManageSieve, and each look of an IDLE, passes `Accounts.Confirm`. On a side that has been down or paused since it was last informed, that asks the peer or the directory about the user and the account.
  A new quota is no longer news for a login, or one for a whole domain would end all its sessions. A side that was only apart doesn't ask: it has served them all along, and on a network that flaps each command would wait.
- **Cost:** a session is sent away if its side gets no answer in time. Each IMAP command reads its account's line once more.
- **Test:** `TestSessionsOnASideThatWasPausedWaitForTheNews`.
