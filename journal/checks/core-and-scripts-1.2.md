# An independent test of the core, its clients and its connectors

At aadbdee6, on real processes, on a heavily loaded machine. It read the merge, deliveries, IMAP, POP3, LMTP, Sieve and the search index.

## Found
Each showed at least twice, and its control holds. 1.1.0 has them all. The ranks are model-labelled, and the causes are from reading the code.

| id | rank | what goes wrong |
| --- | --- | --- |
| CY1 | 1 | A script's flags for a missing folder mark the copy in INBOX, so CLOSE can delete it |
| CY2 | 2 | The same MOVE on both sides revives mail that was then deleted by way of Trash. The manual's rule for moves may cover this |
| CY3 | 2 | A quick retry is redirected twice on a healthy, linked pair |
| CY5 | 2 | A sound copy is discarded as the duplicate of lost mail |
| CY10 | 2 | After a crash, a move there and back revives deleted mail |
| CY11 | 2 | A deletion by a dropped double's UID says OK, and does nothing |
| CY4 | 3 | A remembered SORT leaves out promoted mail |
| CY6 | 3 | One side says OK to a change by the other's promoted UID |
| CY7 | 3 | In an outage, one large RENAME takes a gigabyte and holds up mail |
| CY8 | 3 | Mail that comes back under another of the account's addresses is forwarded again |
| CY9 | 3 | Three differences from Pigeonhole are not listed |

## What held
- **Load, with a checker of its own.** Four runs had 18,055 deliveries, by Postfix and by LMTP, and 2,290 deletions. IMAP, IDLE, POP3 and mbsync ran beside them. The 86 faults were kills, stops, pauses, cuts, resets, broken catch-ups, new disks and a relay that came and went. One run had a retry window of 15 s.
  Nothing was lost, doubled, revived or bounced. No UID or UIDL changed its message. Each of 6,002 redirects was sent once. mbsync, which only fetched, ended with the server's mail.
- **The checker's alarms.** Eleven searches left a message out with `EXPUNGEISSUED`, all in broken catch-ups, where mail is hidden. Two found a second message, while the checker's tokens were so short that base64 could have them. A fifth run is not counted, as the checker mishandled VANISHED for UIDs that it had not fetched. Neither came back once the checker was mended.
- **Large commands that race.** 16,000 commands ran in eight sessions, through 26 faults, once beside 1.1.0. They were MOVE, COPY and STORE of up to 1,500 messages, and RENAME. Each message ended once, and each COPYUID was right.
- **Nested and default folders.** 10,000 steps in 500 accounts, with two partitions and a rebuild. The sides ended the same. With one writer, they ended as that writer had left them.
- **IDLE.** In eight kinds of fault, each session on a running side heard of its account's one new message.
- **Beside Dovecot.** About 3,200 random SEARCH, SORT and THREAD commands differed once, where Dovecot's answer looks wrong.
- **Beside Pigeonhole.** 49 scripts gave CY1 and CY9, and the first two leads below.
- **Sizes.** 24,000 tiny messages, 3,000 long folder names, heavy keywords and 300 long vacation replies came through a partition and two rebuilds.
- Keywords that differ only in case merged. An old disk sent no redirect again.

## Leads
- `fileinto :copy :flags "a" "INBOX"; addflag "b";` gives both flags. Pigeonhole gives `a`, and the manual says that the last action decides.
- If one of two folders is missing, Pigeonhole files only in INBOX. Twinbox files in the other too.
- By reading: a DELETE on one side takes a folder that the other has renamed, with its mail. D22 says that no RENAME is undone.
- By reading: accounts that all forward to each other send a message along every path, and each deleted script's name leaves a record for good.
- Not run: CY3 through Postfix or on a slow link, several of CY7's renames at once, mbsync's uploads, TLS, COMPRESS, shared folders and full disks.
