# Q7: a new machine gave a new account the key, and so the mail, of a renamed one

**Partly fixed.** What is left has rank 2.

- **You see:** A new user reads another's drafts, and status says OK.
- **When:** Apart, side b added a name. Side a declared b gone, added that name for somebody else, and renamed the account.
- **What to do:** Add no accounts on a side that may have been declared gone.
- **Found by:** whoever made [the attack on the operator's procedures](../checks/attack-operator.md).
- **Showed:** ann was renamed to anne. Side b's machine was replaced as the runbook says, with the account file, and `account add ann` was run there before it had linked. After the meeting the new Ann's password opened Anne's mailbox,
  Anne's own did not, and the new Ann's mail was in it. Status said OK.
- **Cause:** only the history knew that the name had had an owner, and a new machine has none. So `add` gave the first key again, and the meeting took it for a new password of that key.
- **Fix:** `add` and `rename` count the keys in the file too. If the file is too old for that, the meeting drops the `add`, and logs an error.
  A new machine that has mail for an account that was added on it first asks its peer about that key. It makes no link until mail that would go to a renamed account has been exported and deleted.
  A machine that begins with a backup or a witness defers the mail of the accounts that are added on it, until it has heard its peer or is resumed.
- **Cost:** an operator, in that case. Format: `origin` and `blind` in the history. That question needs the new side to reach `peer.address`. If both sides add an account while apart, and one has renamed or removed it, the other's line is dropped if it was added after that, or has not been changed since.
- **Test:** the tests marked `Bug Q7`, `TestANewPairsFirstSide...` and `TestANewMachineWithACopy...` (`cmd/twinbox`, `roster`).
- **Attack:** the first fix deferred that mail. So a new pair's first side took none, nor did a new machine that had been given the history, and one that was resumed still gave it to the earlier owner. The question replaces that.
  The meeting went by the two commands' dates, and a slow clock gave the new password Anne's mailbox: a new side's `add` is now known without them. And a side that linked in its first moment forgot that it was new.
- **Second attack:** a machine that began with a restored backup or a witness didn't count as new, so a slow clock still gave the new password Anne's mailbox. And a `rename` or `remove` of the new Ann was taken for one of Anne.
  A key's first rename or removal now records which `add` it was about, and the meeting drops any other `add` of that key with the commands that followed it, whatever the dates. An `erase` still stands, but status warns and Anne's mail is kept.
  Where an earlier release ran the rename, any side that has never heard its peer's names counts as new.
- **Third attack:** the second fix did harm. If both sides added an account while apart and one renamed it, the other's new password and `account set` were dropped with its `add`.
  An `add` now records that its side knew the name to be free (`fresh` in the history). Once such an account has been changed, the dates decide, as they did before (`TestARenameUndoesNoChange...`).
- **The last case:** where nothing recorded which `add` a rename was about, a `remove` or `rename` of the new account was taken for one of the earlier owner.
  A machine that has never linked now [refuses both](../account-commands-apart.md) (`TestAMachineThatHasNeverLinkedAddsButRemovesNothing`). A peer on 101206c, which couldn't be asked, no longer links.
  Nothing was done here about a delivery that is under way just as the peer is asked. It now also takes `twinbox admit`, as a sound side refuses a new machine that has run an account command.
- **Limits:** these are within D29's "weaker while apart", and the promises' exception for a machine that is rolled back or resumed.
  A side that has had the first Ann takes an `add` of her missing line for her own. If it has kept its `<witness>.names`, or is resumed after a restore, it files that name's mail with her until it hears of the rename,
  as it would with her old line ([Q10](Q10-an-old-line-at-a-start.md)), and a resumed one lets the new password read what it has of hers. It can't know better. At the meeting the `add` is dropped, and the log says where the mail is.
  And if sides that are apart each add one name, for two people, and one has renamed it since, those share one account. That takes `declare-gone`.
- **One name on both sides:** an independent test of the known limits added a name on each side while they were apart, and the later password read both people's drafts.
  Two `add`s with different hashes now leave the password `!added-twice`: mail but no logins, and a word in status, until `account passwd` (`TestANameThatBothSidesAddedWithTwoPasswords...`). The command no longer advises a second `add`.
  That alone would lock everybody out whom a script adds on both sides before they link. So `add` takes its salt from the pair's key and the name, and one password gives one hash. With `--file` there is no key.
  The two people's mail is still in one mailbox, and a side with 1.1.0 may merge the two before its peer sees them.
- **Still open:** after `declare-gone`, two people who get one name share a mailbox, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by the manual and the journal: both `add`s give one key, and the rename hides the clash that would otherwise leave `!added-twice`. A lead: compare the two `add`s' hashes by key, also after a rename. Its script in test/known is expected to fail.
