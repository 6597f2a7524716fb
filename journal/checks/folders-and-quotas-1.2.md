# An independent test of the last fixes to the core

It ran on 48eb1da5, unless a line names another commit. The machine was heavily loaded. It found ED1 and ED2.

## Changes to the checks
These verdicts come from reading. No seed was run.

| change | verdict |
| --- | --- |
| 10c3e530, `FolderRemade` | Right. It excuses a new UIDVALIDITY only for a folder that a RENAME has made, as D8 does. |
| 10c3e530, `birth` | Right. A line goes by the disk that wrote it. |
| 10c3e530, `leapt` | As strict. The clock follows the ages in the last step, after the sides have been compared. |
| 10c3e530, `void` | Looser than its cause. It excused any change to a message with no record. |
| 10c3e530, `passingCopies` | Looser than its cause. It excused the bin's totals for any unsent copy. The messages' records were still compared. |
| 8b3b479a | Narrows those two to their causes: a message that is set aside, and a dropped double. We see no real failure that they now excuse. |
| 621cb5c6 | Stricter than its parent. |
| cmd/twinbox/stop_test.go | Unchanged from 38a94c3a to c7d1dda0. |

## What held
- **Folders (fed095d3).** 150 accounts made random CREATEs, RENAMEs, DELETEs and APPENDs on both sides, in two partitions. Then both sides were restarted, and each was rebuilt. That ran once each on a new pair, with 1.1.0 as a, with 1.1.0 as b, and with an upgrade while apart. No MAILBOXID changed under a UIDVALIDITY on a side, no UIDVALIDITY went down, no UID changed its message, and no mail was lost or doubled. The sides were equal, and restarts and rebuilds changed nothing.
- **Retries (da5b08a0).** 1.1.0 moved and deleted a delivery that the other side had taken too. In 16 cases, mixed and upgraded, neither the mail nor a deleted folder came back.
- **LSUB and DELETE (4588db35).** Empty and odd patterns, and names that are only parents, got sound answers.
- **No bounce.** With `quota.reply = 552` on a linked pair, a large MOVE within a domain bounced nobody's mail, in two runs.
- **Scripts.** ED1, KC3, KC6 and EA2 held once each on ddf6f501. d52405a2 has undone the cause of ED1.
- **KC7.** Its script held once with "Collect garbage before deleted mail gives way". We read that change too, and saw no fault.

## Only read
165bb1e3, 6d2c1d9c, 6ab8d517, and the QRESYNC part of 4588db35. We saw no fault.

## Leads that are left
- A restore from a backup after folders have merged.
- Rival moves behind a backlog (3cebee3f).
- The second look for a quota warning, if the account has just been moved or erased.
- No fix for KC4 or KC5 had come.
