# Q11: a replaced machine's mail for an account that only it knew was hidden in silence

**Partly fixed.** What is left has rank 2.

- **You see:** The old password opens the account again, and the pair's status says OK. Only the former machine's says `keep its disk`.
- **When:** The password was changed on a side that was apart, with no stand-in on a third machine. That machine was replaced, and booted again.
- **What to do:** Repeat the command on the pair.
- **Found by:** whoever made [the attack on the operator's procedures](../checks/attack-operator.md).
- **Showed:** an account was added on b while the sides were apart, and took mail. Then b's machine was replaced. The old one handed that mail over, and said to switch it off. No account had it, new mail for the name bounced, and status said OK.
- **Cause:** a replaced machine hands over mail, but not the account file or its history.
- **Fix:** a key for which a late disk or a replaced machine brings mail, and which neither side knows, counts as an account whose line is missing. Status names it, its mail is deferred, and `account add` gives it that mail.
- **Cost:** none.
- **Test:** the tests marked `Bug Q11` (`cmd/twinbox`).
- **Attack:** if the name had another owner on the pair, the key was only logged, and a later owner could get it and its mail. It is now recorded as removed, with stray mail, in a turn before the first: any real command stands against that,
  so a machine that is reinstated has its account back. And a key was forgotten at a restart if the peer was away: it is now recorded at once.
- **Limits:** the machine's other commands, such as a new password, are lost with it, as any change is that only one disk had. If the pair gives the same key out before that machine is back, it is one account, as when both sides are given one command.
  A kill in the quarter of a second after the mail has come leaves the key to be found at the next start: see [Q20](Q20-mail-under-a-forgotten-key.md).
- **Still open:** a replaced machine hands over its mail, and not a new password, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by the manual and the journal: a replaced machine hands over no account commands. A lead: take them as `admit --keep-changes` does, or at least those that restrict. Its script in test/known is expected to fail.
