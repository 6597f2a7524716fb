# The attack on the fixes to the operator's commands

By somebody who wrote none of them. Each bug's file has an **Attack** line.

## The walk
`TestMailSurvivesMovingInARestoreAndGoingBack` follows migrate.md from a real Dovecot with public folders, restores an account and then a server,
and follows go-back.md to a second Dovecot. At each stop it compares every message's bytes, date, flags, UID and UIDVALIDITY. It found no difference.
It has no master user, TLS, Sieve scripts or rights, which other tests cover.

## What broke
Each has a test that was seen to fail without its fix.

| bug | how |
| --- | --- |
| M1 | Autoexpunge took fresh mail that a paused machine had dated, or that a replaced one had handed over. |
| L1 | A source from before a folder was made deleted it. One whose bytes vary was refused for good. A `--replace` that broke off left out a second copy. |
| L11 | New mail was left out for a copy in another folder. |
| C1 | A public namespace's root, and any namespace with `list = no`, were left out with exit 0. |
| S7 | The old server's Maildirs passed for finished exports. |
| S8 | The other side's export replaced one that held the last copy of some mail. |
| S6 | A backup of a body that had rotted unnoticed exited with 0. |

Two cases remain, each with a test that is expected to fail. In both, the servers see exactly what they would in a case where deleting is right:
two clocks that are ahead alike from the start (M1), and a source that was put back, lacks only a folder, and has had mail since (L1).

## What held
- Steps of the clock in running processes, by a build whose `time.Now` was offset: 40 days either way, on one side or both, with an age of 10 s.
  Nothing went early. Mail went after 11 s on a healthy pair and across a restart, and after 13 to 15 s with a step. What a home that was ahead had dated stayed.
- F7 against old disks, in eight runs of four moves.
- O5, S5, L2, L4, L12, L14, L15, L18, L20, F6, F11 and O6 were only read, and their tests repeated.

## Tests that were changed
The fixes took no line out of the review's tests for these bugs, so they are as strict. The attack changed these:
- `TestRotOnBothDisksIsFoundByARestoreOrAcknowledged` demanded exit 0 of a backup with rotten mail. It now demands the error, after the restore.
- `TestBugF5EachNamespace...` gives its source new mail with the deletion, which would otherwise need `--replace`.
- The clock's case of a step that leaves older mail alone lets the clocks agree after that mail.
- M5's story has a third case, and a call of `Missing` in `node` follows its new signature.

## A second look
By a third person. Two fixes broke against a real Dovecot. Both are mended, each with a test that failed before.
- **C1** imported an unlisted alias of the user's namespace, and so every message twice.
- **L1** took an old deletion, in a folder that is in use here, for news, and deleted a folder that a restored source lacked.

An ordinary repeated import, after a user has deleted an unsubscribed folder with mail and done nothing else, exits with 1 where 101206c followed it.
That stays: IMAP shows the same of a source from before that folder, and a changed flag or modseq would be no proof, as a lagging replica has those too.
A source that itself lists its inbox under a second name, as Dovecot does with `prefix = Mail/`, had both imported. That is [C2](../bugs/C2-inbox-imported-twice.md), fixed since.

M1, L11, S6, S7 and S8 were only read, and the tests in `test/clients` and `cmd/twinbox` run. The tightened tests of F5, M5 and the clock were read, and are as strict as they are said to be.
