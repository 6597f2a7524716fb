# The attack on the fixes for names and accounts

By somebody who wrote none of them. Each bug's file has the detail, under "Attack".

## What broke

| fix | how | now |
| --- | --- | --- |
| K13 | Random commands on two rosters, heard in random orders, brought an old password back in 2 stories of 100. So did a side that was asked half way through a rename. | Fixed. |
| L10 | The id of an owner who was renamed, and then removed, was forgotten. | Fixed. |
| X9 | With only `bind_dn` refused, an old password worked (slapd). | Fixed. |
| L13 | A wrong clock, a rename of the new owner, or `--file` hid stray mail. | Fixed, but for a machine that is replaced before it hears. |
| F14 | A name with a `+` was given out while apart, or missed just after a start. A hung etcd cost each `+detail` a second. | Fixed, but for addresses that no command gave. |
| F2 | An `add` between an import with no history and the pair's start reuses a key. | Fixed since; see below. |

`account erase` on a linked lone pair takes stray mail after a notice. Making it stop there failed `TestAccountsChangeUnderLoadAndFaults`,
which 101206c has too, so that stays. Where the mail is found only after the command, it now says so, and doesn't wait 30 s.

The other fixes were then only read, and their tests run. `accept` was followed through each hold by reading only.

## Changed tests
- `TestANameThatOnlyThePeerKnowsIsNeverBounced`: as strict. It wants 451 apart, as was decided, and still the 550 once linked.
- `TestARenameOutlastsWhatASideDidApart`: as strict. It no longer reuses the name while apart, and `TestARenamedAccountsName...` wants that refused.
  It hung once in these runs, waiting for a calm status. K13's half-way rename would explain that, and it has not hung since that fix.
- `TestReconcile`: as strict. Two that swap names are still both on hold, under the hold that `accept` refuses.
- `TestAnAddressThatWasAddedWhileApart...` was expected to fail. It now wants the commands to refuse, and its old demand is kept in `...WrittenInWhileApart...`.

## Tests against their fixes
Fifteen fixes were taken out in turn, eight of them the authors' in the directory and the fleet (F1, F2, F3, F9, L8, L13, N5). Each time a test failed, or timed out waiting.

## Repeats
At a load of 70 to 100: the lone pair's account tests twice with `-race`, seven of them 12 times without, and the directory's and the roster's 4 times with `-race`. None failed.
Two longer batches ran out of their 330 s first, and gave no result.

## A second look
By a third person, at the fixes above and at the wait for a round on each link.
- **K13 broke once more,** and is fixed: a login in a side's first second did not wait for a slow first round.
- In a healthy fleet of real processes, `add` straight after `remove` worked six times of six.
- L10, X9, L13 and F14 were read, and nothing was found. Two refusals are new since 101206c, and meant: a name with a `+` while a lone pair is stopped or apart, and a fleet's removed name while a side is down.
- The tightened test of F14 was read and run, and is as strict as it is said to be.

## With real processes
By a fourth person, who had written none of these fixes, against PostgreSQL 15, slapd, Dovecot and etcd's own server, as the tests embed it.

**The stories.** A driver gave random commands to a lone pair, and to a fleet of two pairs with a router. The accounts were in files, in PostgreSQL, or in slapd with `login_by_bind`.
Three names were added, removed, restored, erased, renamed, accepted, given passwords, aliases, memberships and rights, disabled and moved. Meanwhile sides were killed and cut apart, and etcd and the database were stopped.
After every few commands it held the servers to D28, D29 and D34. No live name or alias bounced, at a server or the router. The wrong pair deferred. Each person had exactly their own mail, on both sides, under a UIDVALIDITY
that never changed and that no other owner of the name had had. For one name each time, no earlier owner's password, older password, membership or right worked. Twelve stories of four minutes (2,839 steps) passed, and twelve more on the final code.
In a first batch two stopped at a mistake of the driver's. It is not in the tree.

| id | what was tried | verdict |
| --- | --- | --- |
| F1, L19 | The stories. | Held. |
| F3, N5 | The stories, with aliases that change hands. Two lines with one alias, and a restore after its alias had gone to another. | **Broke**: [A1](../bugs/A1-an-alias-with-two-owners.md). Fixed. N5's large move was not run. |
| F4 | A right revoked on the other pair, four moves, and then each side in turn from a backup of the first stay. | Held. |
| F8, F10 | For 50 s each side's file lost a line or its key, or was cut at a random byte, with kills and partitions, under 8,000 deliveries to a name and its aliases. | Held: no bounce, no mail lost. But 29 went to another account, which is F14's. |
| F13, K7 | The stories. Fourteen starts over a slow link, with mail at once for an account that was added meanwhile. | Held. |
| F14 | The above. A database's rename to a name with a `+`. | **Broke twice.** Fixed. |
| K13, the wait for the peer | The stories. The old password at once after each of those starts. | Held. |
| L3 | In a fleet, a rename and a reuse in one listing, and `accept` of each name. | **Broke**: no mail was lost, but the rename was blocked for good. Fixed. |
| L8 | A directory that is followed, with a removal that had been undone since its snapshot. | **Broke**: the live account was erased. Fixed. |
| L9, L21 | The stories: an entry made again, and earlier owners' passwords with slapd away, as members too. | Held. |
| L10, L17 | A fleet with a follower on a stale replica, before and after `accept` and `erase`. A new row with no id. | Held. |
| O3 | In a fleet, a removal dated 40 days back, and a kill. | Held. |
| X4 | Sixty kills of `--remove-member`, each a millisecond later. | Held. |
| X8 | 400 messages renamed to below a shared folder: two levels down, and to a name that had been deleted. | Held. |
| X9 | slapd with a limit on searches. | **Broke**: an old password worked. Fixed. |
| X10 | A mailbox disabled in PostgreSQL, with a member's session open, in a fleet. | Held. |
| C2 | Prefixes `Mail.` and `A/B/`, an inbox apart from the Maildir, an empty inbox, and mbox. | With mbox and a prefix all mail came once, but the import exited with 1. Fixed since. |

Restores of etcd were played by writing the old record, and for some by compacting; `etcdutl` is not installed. The new seal of [F12](../bugs/F12-move-discards-new-mail.md) passed 24 moves under load with one side of each pair on 101206c.

## The seal, and the newest fixes
By a fifth person. **Broke, and fixed:** F12 (twice), L8 (twice), F9, F2 and A1; see their pages. The newest changes for F14, X9 and L3 were read and their tests run, and nothing was found.

Two pairs under load were struck 514 times at a random moment in or just after a freeze: a side of the old pair killed, paused, cut off or given an empty disk, or the directory stopped, and then up to two cancels.
Each time the side that was left took mail again while the fault lasted: within about 2 s, the guide's 3 s if the driver had stopped, and 3.7 s after a restart of the directory. Every move ended.
The checker passed four runs of six. It takes two pairs for one, and in the other two it objected that the account which stayed saw changes across a cut, which was of the other pair's link. The driver is not in the tree.
Restored backups were only reasoned about. So was this, which would still lock an account out until `--reopen`: a disk that is lost with a seal that its peer never got, and turns up after a second freeze has failed and the move was cancelled.
The lockout beside 101206c was shown, and its cure checked, with that build's real process. The tree can't build that, so its own test is only of the rule.

## Those repairs, and what was only reasoned about
By a sixth person. **Broke, and fixed:** F12 (the lockout above, with real processes), L8 (twice) and F9; see their pages. The repairs of F2, A1 and C2 were only read and their tests run, and nothing was found.

- **The waits of 3 s and 3.7 s** were until mail was taken again, over two tries. With the driver killed or paused, or the directory stopped, three times each, every try was answered within 1.82 s: the first with 451, and with
  the directory up the second with 250, 3.0 s after the fault. 101206c, with its driver killed, gave the same figures, and its guide states both as the limits of that promise. `TestAFreezeThatLasts...` now holds the 2 s.
- **The checker's objection** is its own. With all accounts on one pair under load, three cuts of the idle pair's link gave 170 violations when they were recorded, and none when the same cuts were left out of the record.
