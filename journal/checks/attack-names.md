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
| F2 | An `add` between an import with no history and the pair's start reuses a key. | Open, and now has a test. It covers an `add` that races such an import too. |

`account erase` on a linked lone pair takes stray mail after a notice. Making it stop there failed `TestAccountsChangeUnderLoadAndFaults`,
which 101206c has too, so that stays. Where the mail is found only after the command, it now says so, and doesn't wait 30 s.

The other fixes were read, and their tests run. `accept` was followed through each hold by reading only.

## Changed tests
- `TestANameThatOnlyThePeerKnowsIsNeverBounced`: as strict. It wants 451 apart, as was decided, and still the 550 once linked.
- `TestARenameOutlastsWhatASideDidApart`: as strict. It no longer reuses the name while apart, and `TestBugL13ARenamedAccountsName...` wants that refused.
  It hung once in these runs, waiting for a calm status. K13's half-way rename would explain that, and it has not hung since that fix.
- `TestReconcile`: as strict. Two that swap names are still both on hold, under the hold that `accept` refuses.
- `TestBugF14AnAddressThatWasAddedWhileApart...` was expected to fail. It now wants the commands to refuse, and its old demand is kept in `...WrittenInWhileApart...`.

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
