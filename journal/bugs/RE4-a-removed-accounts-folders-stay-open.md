# RE4: while account changes are crossing, a guest reads a removed account's folders, and moves mail into it

**Fixed.** Rank 2. Found by an independent test of a pair under load and faults.

- **Breaks:** D27 and D29: a removed account's folders vanish at once, and its mail is out of every client's reach. Also D1, as mail that got OK is then where no client can get it.
- **Shows:** while side b is stopped, a domain of 20,000 accounts gets a new quota, and the owner of a shared folder is removed. The link has 10 Mbit/s. Three seconds after b has linked, a guest logs in there.
  The guest opens the folder and reads its mail. A MOVE of the guest's own message to that folder is made. That message is now only in the removed account, which is due to be erased.
  It is AC5's case, by a way that the gate doesn't cover.
- **Cause:** internal/frontend/namespace/namespace.go finds a folder's owner with `Accounts.Here` and `WithKey`. Those use `Roster.Current`, which never passes `awaitNews`. Only an owner who is not found is asked about.
- **1.1.0** has it too.
- **Fix:** a session passes each owner through `Accounts.AwaitMissed` before it names, lists or uses that owner's folders, and otherwise answers `NO [UNAVAILABLE]`. See [RE2](RE2-open-sessions-outlast-a-lock-after-a-pause.md).
- **Cost:** a round trip for each such call, until the first round is over.
- **Test:** `TestSessionsOnASideThatWasPausedWaitForTheNews`.
