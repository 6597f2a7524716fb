# Q7: a new machine gave a new account the key, and so the mail, of a renamed one

**Partly fixed.**

- **Showed:** ann was renamed to anne. Side b's machine was replaced as the runbook says, with the account file, and `account add ann` was run there before it had linked. After the meeting the new Ann's password opened Anne's mailbox,
  Anne's own did not, and the new Ann's mail was in it. Status said OK.
- **Cause:** only the history knew that the name had had an owner, and a new machine has none. So `add` gave the first key again, and the meeting took it for a new password of that key.
- **Fix:** `add` and `rename` count the keys in the file too. If the file is too old for that, the meeting drops the `add`, and logs an error.
  A new machine that has mail for an account that was added on it first asks its peer about that key. It makes no link until mail that would go to a renamed account has been exported and deleted.
- **Cost:** an operator, in that case. That question needs the new side to reach `peer.address`. If both sides add an account while apart, and one has renamed or removed it, the other's line may be dropped.
- **Test:** `TestBugQ7...`, `TestANewPairsFirstSide...` and `TestANewMachineWithACopy...` (`cmd/twinbox`).
- **Attack:** the first fix deferred that mail. So a new pair's first side took none, nor did a new machine that had been given the history, and one that was resumed still gave it to the earlier owner. The question replaces that.
  The meeting went by the two commands' dates, and a slow clock gave the new password Anne's mailbox: a new side's `add` is now known without them. And a side that linked in its first moment forgot that it was new.
- **Left:** a machine that begins with a restored backup or a witness doesn't count as new, and only the dates give its `add` away. With a slow clock, the new password opens the earlier owner's mailbox, and that owner's does not.
  `TestBugQ7APasswordFromARestoredMachine...` is expected to fail.
- **Limits:** a peer on 101206c can't be asked.
  A delivery that is under way as the peer is asked isn't seen, nor are folders and scripts. `remove` or `rename` of such an account is taken for a command about the earlier owner.
