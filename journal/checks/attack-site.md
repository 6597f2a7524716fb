# Trying odd sources and accounts

A check of the work for sites that switch from Dovecot, by somebody who didn't write it. All ran against real pairs, on three cores.

## What was tried
| what | runs | result |
| --- | --- | --- |
| 126 new cases: 38 quirks of a source, 18 folder names, 4 imported rules, and 33 charset labels in body and subject | 3 | 37 failed at first: [I30](../bugs/I30-fetch-layouts.md), [I31](../bugs/I31-withheld-mail-stopped-its-folder.md), [I32](../bugs/I32-scripts-listed-names.md), [I34](../bugs/I34-more-charsets.md). Then 6, four of them from a panic in the first fix. Then 2: see below. |
| The review's 25 cases, after the fixes | 1 | All held but the one for Sieve's `mime`. |
| 20 login fields and 17 quotas in a passwd-file | 1 | [I35](../bugs/I35-dovecots-other-fields.md). Each spelling of 0 in `userdb_quota_rule` was unlimited. |
| 16 details | 1 | [I36](../bugs/I36-sent-in-other-languages.md). No other spelling of Sent got through. |
| Six PROXY headers from another address, to LMTP and IMAP | 1 | No form of loopback passed for local. LMTP greets `UNKNOWN`, which is the proxy speaking for itself. |
| Four rows deleted, and made again while both sides were down: in other case, disabled, or as a newcomer's alias. PostgreSQL, MariaDB, and LDAP by hash and by bind | 1 each | All stayed on hold, and `config check` failed. Quotas of 0 were unlimited. In LDAP, `Smtp:`, `X500:` and a new order of names did no harm. |
| Mixed versions: an unreadable message, own mail, and then the repair | 4 mixes of 4 accounts | None doubled, and none missing with exit 0. A home of 50b7ed17 doesn't remember what was skipped, so later runs refuse that folder. |
| An idle pair with 200,000 accounts | 1 each for 50b7ed17, before and after | [I33](../bugs/I33-idle-survey.md). It still has about 150 MB resident, for 50b7ed17's 75 to 100. |
| The import's tests in test/clients | 2, and 1 with -race (99 tests) | The first run showed that same panic. The others passed. |
| A skipped message, with home's disk lost at each change: `TestASkippedMessageComesOnceWhereverHomesDiskIsLost` | 3 | It comes once. The test at first also wanted the source's UIDVALIDITY kept, which is lost with no skipped message too: see below. |

## The import's speed
From a pair of 50b7ed17, three runs each, in turn. Memory is the command's peak.

| | 50b7ed17 | now |
| --- | --- | --- |
| 20,000 messages of 5 KB | 4.8 to 5.2 s, 58 MiB | 4.6 s, 82 MiB |
| The same again, with nothing new | 0.44 to 0.51 s | 0.50 to 0.54 s |
| Four accounts, each with two messages of 40 MB | 1.0 s, 46 MiB | 1.0 to 1.2 s, 292 to 368 MiB |

So each account under way takes about twice its largest message.

## Left as it is
- A line that is no response at all, such as a script's warning, failed its folder. It is now [passed over](../bugs/I30-fetch-layouts.md), unless the stream may be out of step. The other case that fails is the mock's fault: it takes no literal.
- `config check` didn't predict a refused chown. It [now does](../bugs/Q40-the-account-file-needed-chown.md).
- `user=`, `userdb_user=` and `proxy` in a passwd-file have no effect. `config check` says so.

## Tests that had been changed
| test | verdict |
| --- | --- |
| `TestAnImportThatBreaksOff…`, `TestAReplaceThatBreaksOff…` | The same assertions. The source now stays away, as the import connects again. That left a line that keeps breaking untested, so `TestALineThatKeepsBreaking…` is new. |
| `Bug J7` | Rightly gone. Its date is now a case that must be imported. |
| `TestTheOperatorsScriptsRunAroundTheUsers`, the detail in filing_test.go, `TestQuotas` | As strict, with the values that were decided. |
| `TestScriptsAreExported…`, `TestReconcile` | Stricter. |
| The SQL fixture | A row that is put back keeps its salt, which the new rule needs. Another password, and the shipped queries, have tests of their own. |

Read again, by somebody who didn't make the change:

| test | verdict |
| --- | --- |
| `TestASkippedMessageComesOnce…` | Looser, and tightened. The source's UIDVALIDITY is lost when all of the first batch has crossed, not a part: it travels in the view, which this test never sends. That is [J14's limit](../bugs/J14-a-lost-disk-put-folders-in-use.md), and costs a download. The test now demands it at every earlier cut, with the source's UIDs, and another at the later ones. Reading `imapimport/gaps.go` showed no fault. |
