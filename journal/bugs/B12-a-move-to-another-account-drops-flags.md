# B12: a MOVE to another account dropped the peer's flag changes, an undeletion too

**Partly fixed.**

- **Found by:** an outside tester of the clients and connectors.
- **Showed:** while apart, b cleared a message's `\Deleted` and set `\Answered`, and a moved it to a shared folder. It arrived with the old flags, and the next CLOSE destroyed it (D12, D13).
- **Cause:** the message is a new one in the other account, with the flags that its mover's side knew. The peer's change meets only a tombstone.
- **Fix:** `\Deleted` stays behind unless the account has been compared with the peer's. So no mail is lost.
- **Cost:** a marked message that is moved to another account while the sides are apart arrives unmarked.
- **Test:** `TestBugB12...` (`node`).
- **Left:** the peer's other flag changes are still dropped, as they are for a COPY. `TestBugB12...KeepsThePeersFlags` is expected to fail.
- **Tried:** nothing was built for that. The side that has the change would have to log a second handoff with it, which needs the flags' stamps and the mover's rights to travel, and the simulator's judge to follow flags between accounts.
