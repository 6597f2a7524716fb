# B12: a MOVE to another account dropped the peer's flag changes, an undeletion too

**Fixed.**

- **Found by:** an independent check of the clients and connectors.
- **Showed:** while apart, b cleared a message's `\Deleted` and set `\Answered`, and a moved it to a shared folder. It arrived with the old flags, and the next CLOSE destroyed it (D12, D13).
- **Cause:** the message is a new one in the other account, with the flags that its mover's side knew. The peer's change meets only a tombstone.
- **Fix:** `\Deleted` stays behind unless the account has been compared with the peer's. So no mail is lost.
- **Cost:** a marked message that is moved to another account while the sides are apart arrives unmarked.
- **Test:** the tests marked `Bug B12` (`stories`).
- **The other flags:** those were dropped too. They now keep their stamps on the way, and a change that meets the message's tombstone follows it as a *forward*,
  within the mover's rights. `\Deleted` never does. See [the design](../mail-between-accounts.md), `facts-other-accounts.txt`, and the simulator's `flagWhileMoved`.
- **Limit:** a forward is taken some 30 ms after the change has crossed, and a client that looks meanwhile sees the old flags, and then the change. A disk that turns up after the tombstone has been pruned brings none.
