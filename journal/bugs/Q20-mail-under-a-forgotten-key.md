# Q20: mail under a key that both sides had forgotten was hidden in silence

**Fixed.**

- **Found by:** reading [Q11](Q11-mail-for-an-unknown-account.md)'s fix, and in the second case [a driver of operator's stories](../checks/attack-operator.md).
- **Showed:** an account was added on b while the sides were apart, and took mail. Then b lost its system disk, and its data folder went into a new machine with a's account file. The mail was on both disks, no account had it, and status said OK.
  The same happened when the sides had two keys for a name, one from a line that no command had touched, and the operator copied the other line over that one, as status advised.
- **Cause:** a key that neither side knew was noticed only if a late disk or a replaced machine brought its mail. That data folder was sound, so its mail crossed as any does. And a known key was dropped once a command had given its name to another.
- **Fix:** at each start a side lists the keys that have mail. Those, and any that it drops in that way, are treated as Q11's once the peer has answered: status calls the account missing or, if the name is another's, removed with stray mail.
  Of several such keys of one name, the latest owner's gets the name.
- **Cost:** one pass over the store's accounts after each start, in the background, as in a fleet. If both sides have lost the history, status now names the removed accounts that still have mail.
- **Test:** the tests marked `Bug Q20` (three, `cmd/twinbox`).
- **With a database** a side didn't look for such keys. It does now, after a round with the peer and a listing that both began later. The key is recorded as removed, with stray mail, and never gets its name by itself:
  a row of that name waits for `account restore` or `accept` (`TestMailForARow...`, `TestMailThatNoAccountHasGoesToNoLaterRow...`).
- **With no peer,** or the database away, status names the key and nothing is recorded. A removal that was made up then would remove an account that only the peer's file has (`TestASideWithNoPeerNamesTheMail...`).
- **Tried first:** to call them missing with a database too. The test then passes, but a key that is claimed has no line, and so takes any id unless it has one in it.
  With PostgreSQL, a name that had gone to somebody new meanwhile got the last owner's key, and the new password opened that mail. That is worse than hiding it, and was not kept.
