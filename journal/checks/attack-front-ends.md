# An attack on the front ends

IMAP, POP3, LMTP, Sieve, ManageSieve and logins, by somebody who wrote none of them. Each suspicion came from reading, and got a test that failed before its fix.

## What broke, and is fixed
| | |
| --- | --- |
| [P1](../bugs/P1-expunge-skips-hidden-mail.md) | Mail that was promoted and then hidden was passed over by its first UID, with OK: deletions and undeletions were lost. |
| [B1](../bugs/B1-quit-deletes-unsent-mail.md) | A pipelined QUIT deleted mail that was still in the server's buffer. |
| [X6](../bugs/X6-second-alias.md) | Mail that was forwarded at the end of a move lost its alias, so a second alias passed for a retry. |
| [X2](../bugs/X2-redirects-beyond-the-quota.md) | With `quota.reply = 552`, the relay's queue made good mail bounce. |
| [B6](../bugs/B6-lagging-side-bounces.md) | So did a side that lagged behind a deletion. |
| [K4](../bugs/K4-stale-script.md) | A retry got a script's 550 for mail that the peer had taken. |
| [B3](../bugs/B3-saved-result-misses-promoted-mail.md) | A change to `$` passed over promoted or hidden mail, with OK. |
| [B4](../bugs/B4-vanished-left-out.md) | `UID FETCH ... VANISHED` left a deleted message in a cache for good. |
| [B5](../bugs/B5-no-for-a-move-between-accounts.md), [B2](../bugs/B2-managesieve-no-for-a-change.md) | NO for a MOVE to another account, and for a change of scripts, that were made. |

A story on the fake clock could also stand still for ever, if it paused collection during a pass (3 of about 800 runs of the model below). That lock is now a channel.

## What held
- **A model of two sessions** (`TestSessionsAreToldTheTruth`): pipelined STORE, COPY, MOVE, EXPUNGE, FETCH and saved searches, within an account and to another, of up to hundreds of messages, while the link flaps and bodies rot.
  Every OK took effect, no NO did, and sequence numbers and cached flags stayed right, in 600 seeds, and in 2,200 of its earlier forms. It fails if commands pass over hidden mail, but **did not find P1's variant** in 250 seeds without that fix.
- **A failed read** in mid-message changes no answer, and so no stored summary and no filter's verdict (`TestAFailedReadChangesNoAnswer`).
- Only read: Q2's fix, BDAT, mixed recipients, CATENATE, MULTIAPPEND, a full disk in mid-command, the rename or deletion of a selected folder, SORT's remembered order, and the relay. There is no REPLACE.

## A second reader
Found [B7](../bugs/B7-mail-text-in-the-log.md), [B8](../bugs/B8-close-of-a-renamed-folder.md), [B9](../bugs/B9-no-for-a-change-that-was-cut-off.md),
[B10](../bugs/B10-token-for-a-lookalike.md), and a variant of [B6](../bugs/B6-lagging-side-bounces.md).
- A form of the model that was not kept added pipelined MULTIAPPEND and CATENATE, to a shared folder too, and a disk that fills in mid-command. Of 64 seeds 58 passed and none failed.
  One ended on an answer that leaves the outcome open, and in five the fake clock stood still on the outbox's lock, which is now a channel.
- Only read, with nothing found: BDAT, mixed recipients, IDLE and QRESYNC across a failover, public folders, vacation and the relay, the router, the Postfix services, and the keys behind D40.

## Clients that keep caches
Found [H4](../bugs/H4-cache-that-crossed-while-apart.md), [H5](../bugs/H5-scripts-misread-untidy-mail.md) and [H6](../bugs/H6-a-reset-just-after-a-start.md). None of these drivers was kept.
- **Eight IMAP sessions at once, and POP3,** on both sides and two accounts that share, on the fake clock. Each kept caches by UIDNEXT, CONDSTORE or QRESYNC from its responses alone, while folders were renamed, deleted and merged, and rights changed.
  About 1,800 seeds had cuts, resets and crashes, and some of them rot, narrow links, full, slow, old or lost disks, quotas, large commands, or changing scripts with retries and aliases.
  It checked sequence numbers, each UID's and UIDL's message, counts of copies, that a NO did nothing, that IDLE told all, and every cache against a fresh look.
  The other seeds that failed and were traced met documented limits: a lost disk undid a deletion, a client had moved a double, or two moves of one message crossed. Three with slow disks stopped the fake clock on a lock.
- **Against Dovecot:** 900 generated MIME messages, 2,500 random searches and sorts, and some random folder commands. It differed on broken mail, on UTF-7, and in allowing a RENAME onto a name that is only a parent. One nested search differed, and was not traced.
- **Against Pigeonhole:** 1,500 random scripts, and about 100 untidy headers and bodies. Beside H5, it differs in which folder and field names it takes for a script's fault, and in the flags of a second `keep`.
- Only read: LMTP's wire protocol, ManageSieve and the relay.

## A second look at those
[H5](../bugs/H5-scripts-misread-untidy-mail.md)'s fix had done harm, which is mended, and H6 is fixed. H4 held. These drivers were not kept either.
- **Nested searches:** 8,000 of NOT, OR and lists over 33 keys, by SEARCH, UID SEARCH and SORT, against the algebra of each key's own result. None was wrong here. Dovecot had 6 wrong, such as `OR (NOT OR SEEN * NOT NOT SEEN) SENTON 2-Feb-2020`, which may be what differed above.
- **LMTP's wire:** 400 pipelined streams of DATA and BDAT, with empty and abandoned chunks, and dots and commands in the text. Each was cut at a random byte and sent again, in 331 with a power cut at a random write or sync, and then retried on either side.
  Every reply was the one due, and each side had each acknowledged message once, byte for byte, and no other.
- **Two moves of one message at once** are [H7](../bugs/H7-two-moves-to-two-accounts.md), which is partly fixed.

## Promises D37 to D41
On real servers, with PROXY headers for clients elsewhere. The tests are in `test/accounts/intruder_test.go`, but for D38 and D39, which were run once by hand on a loaded machine.

| | tried | result |
| --- | --- | --- |
| D37 | 24 logins on each of IMAP, POP3 and ManageSieve: no TLS, `allow`, `allow_nets`, forged PROXY headers, aliases, members who are locked out. 25 commands by a guest, on folders that aren't shared. | Held. Such a folder answers as one that doesn't exist. Tokens were only read, beside their own test. |
| D38 | 30 guessers over the three ports, with five spellings of one name. | 19 verdicts in 15 s. The owner, at another address, was let in at once. |
| D39 | 15 kinds of oversized or deeply nested commands, scripts and messages, eight connections each. | All refused or answered. Another account's slowest answer took 38 ms, and the peak was 228 MB. The bully was not run: see [N3](../bugs/N3-others-miss-their-100-ms.md). |
| D40 | TLS 1.2 on the link. | Refused. Impostors, other pairs' keys and rotation were left to their own tests. |
| D41 | 12 paths without a token; the log at `debug`; the modes in the data folder. | No name, password, key or mail. A script that made a folder's name from a message had that name logged: [B7](../bugs/B7-mail-text-in-the-log.md). |

## Tests that this attack changed
`moveHalfWay` (`stories`) demanded a bare `ErrMoved`, which was B5. It now demands that error and `ErrUnconfirmed`.
The mutation "no COPY between two numbers" makes the same edit where that rule now is, and its test still fails with it.
