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

Two cases were left then, of M1 and L1: see the third look.

## What held
- Steps of the clock in running processes, by a build whose `time.Now` was offset: 40 days either way, on one side or both, with an age of 10 s.
  Nothing went early. Mail went after 11 s on a healthy pair and across a restart, and after 13 to 15 s with a step. What a home that was ahead had dated stayed.
- F7 against old disks, in eight runs of four moves.
- O5, S5, L2, L4, L12, L14, L15, L18, L20, F6, F11 and O6 were only read, and their tests repeated.

## Tests that were changed
The fixes took no line out of the review's tests for these bugs, so they are as strict. The attack changed these:
- `TestRotOnBothDisksIsFoundByARestoreOrAcknowledged` demanded exit 0 of a backup with rotten mail. It now demands the error, after the restore.
- `TestEachNamespace...` gives its source new mail with the deletion, which would otherwise need `--replace`.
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

## A third look
By a fourth person, against promises D32, D33, D35 and D36, with real processes and a real Dovecot.

**The remainders.** [M1](../bugs/M1-clock-behind-autoexpunge.md) is fixed: time that no running server saw pass counts towards no age.
[L1](../bugs/L1-source-behind.md) is fixed for a user's account that was put back as a whole. Its page says what is left, and why.

| broke, and is fixed | how |
| --- | --- |
| [J1](../bugs/J1-two-exports-at-once.md) | Two runs of `export --all` left an account with as little as a fifth of its mail, marked as whole, with exit 0. |
| [K8](../bugs/K8-served-as-empty.md) | After the directory was restored, an account that had moved was exported as empty, with exit 0. |
| [J2](../bugs/J2-two-restores-at-once.md) | Two runs of `restore account` doubled every message. |
| [J3](../bugs/J3-conditions-passed-over.md) | `mail expunge` passed over a repeated date or size, and took all mail for two flags in one argument. |
| [J4](../bugs/J4-junk-hook-without-the-body.md), [J6](../bugs/J6-junk-hook-between-accounts.md) | The Junk hook missed mail whose bytes only the peer had, and moves between accounts. |
| [J5](../bugs/J5-export-garbled-far-dates.md) | An export garbled dates after 2262. |

**Held:**
- Two imports at once of 6,000 messages, killed 25 times, with a server killed in every third try: each message came once, and UIDVALIDITY and UIDNEXT were the source's.
- 40 encrypted, incremental backups beside deliveries and cuts of the link, killed at random or with a limit on their files' size. The 25 that ended, and one more, passed `--check`, and held no clear text.
- `export --all` and `restore account`, killed some 25 times each until they ended: the right number of messages.
- A server started on what `restore server` leaves before and after each of its renames refilled itself, with the same UIDs, and `verify` said OK.
- Some 40 awkward folder names, 400 keywords, odd dates and bytes: the import matched Dovecot, and Dovecot matched the export, but for J5, the 26 keywords, and a NUL, which Dovecot replaces as it sends.
  With such dates a fresh Dovecot folder's first run ended with a closed connection and exit 1, and the second was whole. The cause wasn't looked into.
- Five broken files at SIGHUP changed nothing. The mail log had every delivery, copy, move and deletion of a short session. While apart, status counted the mail on one disk, and `verify` failed.
- `config from-dovecot` on a real `doveconf -n` with odd autoexpunge and quota rules (O5).

**Only read,** with their tests repeated: `inspect`, `loss`, S5, L2, L4, L12, L14, L15, L18, L20, F6 and F11.
**Not tried:** a disk that is really full, a power cut under a command, a command beside a move in progress, folders above 12,000 messages, a blocked log, and real processes with wrong clocks since M1's last fix.

**Tests that were changed,** all for M1. They demanded that days pass while both servers were stopped, which is the bug.
- `expire_test.go` (node) now lets the pair run through the days, which are 20 s long. It expects the same counts on the same days, and is skipped under the race detector, where it passed.
- In `core/clock`, "both are restarted" does so within two minutes, and three new cases have longer outages. `TestTheRecordIsBounded` lets the clocks run between its restarts, and bounds the gaps too.

## The third look's fixes, attacked
By somebody who wrote none of them. Each page has what broke: [M1](../bugs/M1-clock-behind-autoexpunge.md) (a plain restart put expunges off), [L1](../bugs/L1-source-behind.md) (UIDVALIDITYs in no order),
[J2](../bugs/J2-two-restores-at-once.md) (`--alone` on both sides) and [J4](../bugs/J4-junk-hook-without-the-body.md). The closed connection was [J7](../bugs/J7-import-hid-why-it-failed.md).

**Held,** with real processes:
- Exports, backups and restores without a pause beside 39 moves of an account that took mail. Three runs failed, and said so; none was short or added mail. Eight restores of 300 messages, each beside a move, left 300.
- A file system that really filled up, at eleven sizes, under `export`, `export --all` and `backup`, and once under `restore server`. Each run failed or was whole, and the next, with room, was whole.
- A server whose disk was really full and whose log was blocked: `restore account` and `backup` failed, and status was critical. With room it recovered by itself, the restore was whole, and `verify` said OK.

**Not tried:** autoexpunge after a move or an import (by reading, their mail gets new dates, which the record treats as any), and real processes with wrong clocks.

## Imports against a model
A scripted source changed at random, also in mid-run: new mail, flags, expunges, moves, copies, renames, new UIDVALIDITYs, and swaps with an earlier state. It hung up at random, and a user worked on the pair meanwhile.
Some 2,900 accounts had eight to ten runs each, most with batches of two messages. The driver is not in the tree.

**Broke, and is fixed:** [L1](../bugs/L1-source-behind.md) (old-dated mail under a reused UID), L11 (deleted mail came back) and [J13](../bugs/J13-a-broken-connection-asked-for-replace.md).
A round trip of odd mail and names through import, backup, export and restore found J9 and J10, and reading found J11 and J12.

It also showed [J15](../bugs/J15-an-import-destroyed-single-messages.md) and [J16](../bugs/J16-a-source-that-came-back-doubled-mail.md), which are fixed since.

## Those fixes, attacked
By somebody who wrote none of them, with another scripted source and real processes: over 700 accounts of twelve runs each. The source changed, hung up, was rebuilt and put back. A user moved, deleted and renamed, and up to two machines were lost.
After each run all of the source's mail had to be here once, and all that had gone had to be in a saved copy. A folder that nobody had changed had to equal the source's. This driver is not in the tree either.

**Broke, and is fixed:** J16's count that is right by chance, and a second lost disk under [J14](../bugs/J14-a-lost-disk-put-folders-in-use.md). Reading, and then a test, broke L1 (no home), L11 (mail that both servers had taken) and E8 (`--replace` doubled lost mail).

**Only read,** with their tests repeated: J9 to J13, and E7. **Not tried:** a real container, and a disk that fills up under a saved copy.
