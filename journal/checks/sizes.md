# Each feature at two sizes

Each feature was timed at a usual size and at ten times that, on a fresh lone pair of 52ef19e2, through Python's imaplib, poplib and smtplib, a socket for ManageSieve, and `twinbox`. [sizes.py.txt](sizes.py.txt) is the script.
It checks every status and exit code, and for most rows that read, the count or the bytes. No answer was wrong, but for I42's exit code.

**The figures are rough.** Both servers, the client and up to three other runs shared two cores of a busy machine. The stores were in memory, so a sync cost nothing. Each row is one run.
The servers' CPU includes their background work, and the same CREATEs took from 10 to 18 s of it in four runs. So only factors of two or more mean anything.

## Fixed
CPU is that of both servers and the command.

| gap | before | after |
| --- | --- | --- |
| [I40](../bugs/I40-a-domain-was-changed-one-edit-at-a-time.md): `account set`, `lock` and `unlock` for a domain | 1,000 accounts: stopped after 40 s, and 20 s of CPU | 500: 0.2 to 0.3 s of CPU. 5,000: 1.8 to 2.3 s |
| [I41](../bugs/I41-a-restore-added-one-message-at-a-time.md): `restore account` | 2,000 messages: 4.3 s of CPU. 20,000: stopped at 13,205, after 46 s of CPU | 0.9 s, and 8.3 s. Appending as many takes about 0.7 and 5 s |
| [I43](../bugs/I43-subscribe-read-every-folder.md): SUBSCRIBE to each of 2,000 folders | 41, 43 and 49 s of CPU | 21 and 22 s. The 41 and the 21 ran side by side |
| [I42](../bugs/I42-acl-remove-failed-at-the-users-own-account.md): `acl remove -A` | exit code 1 | 0 |

## Left, worst first
1. **A change to one folder costs as much as the account has folders.** A CREATE takes 2 to 3 ms of CPU among 200, and 5 to 9 ms among 2,000; a SUBSCRIBE 10 ms. So making them all is quadratic, up to the limit of 10,000.
   `publishTree` goes through all folders after each change. It would have to know which have changed, and that is a rule of the core, which was not to be touched on a release's last day.
   The first guess was the sorting in `Ledger.Folders` and `Names`. [Keeping their order](sizes-sorted-folders.patch) took SUBSCRIBE from 41 to 35 s and CREATE from 12 to 15 s, which is noise, so it was dropped.
2. **`LIST` of one name, and DELETE, build the whole tree**: 7 and 10 ms among 2,000 folders.
3. **`undelete --subject` reads every deleted message**, at 0.25 ms each, as deleted mail is in no index. Bringing all back cost 0.4 ms each for 3,000 and 0.8 ms for 30,000, in one run. That was not profiled.
4. **`export` of a domain costs 8 ms of CPU for an account with one message**, half of it in the command. `restore account` makes a call for each folder: 9 ms each among 200. `undelete` for a domain, and `acl remove -A --folder '*'`, take 4 ms an account.
5. **`mail search` may be answered by the side that has no index yet**, though clients' searches have made one on the other. Among 30,000 messages it then took 4.3 s, and 0.06 s the next time.
6. **One STORE and EXPUNGE** took 2 ms among 3,000 messages and 10 ms among 30,000. The index was still being made, which may be all of it.
7. **Sieve's `body` tests add up**: 500 of them on 28 KB take 45 ms a delivery. 500 tests of headers take 1 to 3 ms.
8. **A command for one account reviews the whole account file** on both sides: 20 to 50 ms for 500 accounts, and 50 to 230 ms for 5,000.

Not timed: a fleet, databases, TLS, `import imap`, the off-site copy, `restore server`, and a real disk.

Three faults were the script's own, and it was corrected. It read one LMTP reply for many recipients, so the first runs of accounts and recipients were broken off and repeated. I40's "before" is from that first run.
It expected `undelete` to leave 50 messages fewer than had been delivered. And it searched "again" before the index of 30,000 messages was made, so the index has a table of its own.

`TestAnEncryptedBackup` failed once among the tests that were run for I41. It restored an account 0.6 s after a restart, and was refused before any mail was sent, as the pair was still catching up.
It now waits for that, as the manual says to, and asserts the same. Why so small a catch-up took that long was not found out.

## All figures
Milliseconds: time / both servers' CPU / the command's CPU. "Stopped" is the script's limit of 40 s. All are from before the fixes, but for the accounts, the recipients and the index.

### Messages of 3 KB in a folder, and deleted mail
| | 3,000 | 30,000 |
| --- | --- | --- |
| `MULTIAPPEND` | 1,870 / 980 | 18,175 / 7,478 |
| `SELECT INBOX` | 1 / 1 | 2 / 2 |
| `STATUS INBOX (MESSAGES UNSEEN SIZE)` | 0 / 0 | 10 / 7 |
| `FETCH 1:* (FLAGS)` | 9 / 2 | 220 / 109 |
| `FETCH 1:* (ENVELOPE)` | 317 / 197 | 6,032 / 3,277 |
| `FETCH 1:* (BODYSTRUCTURE)` | 305 / 197 | 4,525 / 2,420 |
| `FETCH 1:* (BODY.PEEK[])` | 369 / 236 | 6,246 / 2,097 |
| `SEARCH BODY zebra9` | 229 / 164 | 3,014 / 2,211 |
| `SORT (DATE) UTF-8 ALL` | 874 / 528 | 4,919 / 4,825 |
| `THREAD REFERENCES UTF-8 ALL` | 90 / 32 | 169 / 166 |
| `SEARCH BODY zebra9 again` | 6 / 3 | 802 / 792 |
| `SEARCH HEADER Message-ID <77@far.example>` | 6 / 5 | 2,151 / 2,098 |
| `SEARCH UNSEEN` | 13 / 3 | 14 / 13 |
| `UID SEARCH 5` | 0 / 0 | 0 / 0 |
| `50 deliveries, NOOP` | 211 / 109 | 218 / 165 |
| `50 STORE, EXPUNGE` | 127 / 117 | 538 / 522 |
| `20 login, SELECT` | 41 / 18 | 126 / 100 |
| `POP login` | 7 / 6 | 42 / 31 |
| `UIDL` | 6 / 2 | 63 / 16 |
| `200 RETR` | 148 / 73 | 88 / 52 |
| `QUIT` | 16 / 14 | 11 / 10 |
| `STORE 1:* +FLAGS.SILENT (\Flagged)` | 356 / 267 | 3,724 / 2,290 |
| `COPY 1:* A` | 537 / 391 | 5,531 / 3,814 |
| `RENAME A C` | 2 / 2 | 7 / 7 |
| `DELETE C` | 399 / 285 | 4,669 / 3,480 |
| `folders ann` | 198 / 43 / 70 | 223 / 81 / 70 |
| `inspect ann` | 258 / 114 / 60 | 327 / 228 / 60 |
| `mail search ann --text zebra9` | 849 / 420 / 70 | 9,148 / 5,252 / 140 |
| `export ann` | 2,381 / 685 / 490 | 10,666 / 6,132 / 3,200 |
| `status` | 360 / 103 / 70 | 185 / 120 / 60 |
| `verify` | 519 / 186 / 70 | 1,287 / 1,708 / 70 |
| `backup` | 451 / 66 / 120 | 724 / 438 / 330 |
| `backup again` | 175 / 27 / 90 | 370 / 91 / 60 |
| `loss list` | 198 / 5 / 60 | 184 / 41 / 70 |
| `mail move ann --folder INBOX --every-message --into B` | 1,699 / 391 / 110 | 15,480 / 5,352 / 570 |
| `MOVE 1:* INBOX` | 869 / 341 | 14,038 / 5,416 |
| `mail expunge ann --folder INBOX --every-message` | 1,846 / 544 / 120 | 29,994 / 8,200 / 650 |
| `SELECT INBOX emptied` | 0 / 0 | 1 / 0 |
| `50 deliveries after` | 420 / 154 | 1,309 / 266 |
| `undelete ann --subject n77x` | 2,271 / 821 / 80 | 35,966 / 7,459 / 90 |
| `undelete ann --folder INBOX` | 2,396 / 1,198 / 130 | 33,880 / 24,236 / 540 |
| `STATUS INBOX (MESSAGES)` | 1 / 1 | 6 / 4 |
| `restore account ann` | 881 / 495 / 120 | 3,565 / 2,573 / 690 |
| `mail expunge ann --folder INBOX --subject n78x --purge` | 894 / 514 / 70 | 315 / 161 / 90 |

### The search index
| | 3,000 | 30,000 |
| --- | --- | --- |
| `SEARCH BODY zebra9` | 315 / 190 | 1,796 / 1,695 |
| `indexing` | 1,027 / 370 | 3,545 / 2,999 |
| `SEARCH BODY zebra9 indexed` | 7 / 2 | 23 / 19 |
| `SEARCH HEADER Message-ID <77@far.example>` | 14 / 5 | 45 / 45 |
| `mail search ann --text zebra9` | 786 / 502 / 70 | 4,160 / 4,335 / 130 |
| `mail search ann --text zebra9 indexed` | 136 / 12 / 50 | 238 / 59 / 100 |

### Folders in an account, each shared
| | 200 | 2,000 |
| --- | --- | --- |
| `CREATE each` | 621 / 349 | 20,605 / 15,025 |
| `SUBSCRIBE each` | 768 / 440 | 61,831 / 48,989 |
| `APPEND each` | 1,055 / 511 | 6,083 / 4,206 |
| `STATUS each` | 74 / 16 | 171 / 90 |
| `SELECT each` | 161 / 29 | 543 / 196 |
| `LIST "" *` | 8 / 4 | 17 / 15 |
| `LSUB "" *` | 2 / 2 | 16 / 14 |
| `LIST "" * RETURN (STATUS (MESSAGES))` | 11 / 4 | 35 / 31 |
| `100 LIST of one` | 187 / 74 | 1,353 / 731 |
| `100 deliveries` | 383 / 200 | 269 / 162 |
| `100 GETQUOTAROOT` | 24 / 11 | 6 / 4 |
| `acl set ann --folder P* --user u1@example.org --rights lr` | 664 / 243 / 80 | 1,745 / 1,339 / 200 |
| `acl list ann` | 247 / 14 / 60 | 344 / 137 / 90 |
| `LIST "" * guest` | 8 / 2 | 31 / 15 |
| `LIST "" * RETURN (STATUS (MESSAGES)) guest` | 9 / 6 | 82 / 37 |
| `100 guest SELECT` | 56 / 12 | 44 / 14 |
| `100 guest NOOP` | 15 / 4 | 18 / 4 |
| `100 guest LIST INBOX` | 28 / 10 | 17 / 7 |
| `100 deliveries, shared` | 361 / 204 | 282 / 162 |
| `folders ann` | 215 / 18 / 80 | 478 / 58 / 100 |
| `mail search ann --subject n177x` | 186 / 78 / 50 | 1,655 / 828 / 80 |
| `export ann` | 237 / 71 / 130 | 2,533 / 491 / 900 |
| `inspect ann` | 138 / 11 / 60 | 322 / 24 / 110 |
| `status` | 116 / 7 / 60 | 263 / 6 / 50 |
| `verify` | 194 / 37 / 70 | 370 / 125 / 50 |
| `backup` | 376 / 72 / 120 | 317 / 64 / 100 |
| `backup again` | 255 / 53 / 80 | 381 / 37 / 90 |
| `loss list` | 52 / 5 / 40 | 293 / 9 / 70 |
| `RENAME P Q` | 126 / 85 | 683 / 175 |
| `100 DELETE` | 391 / 289 | 3,357 / 1,024 |
| `undelete ann` | 603 / 100 / 90 | 1,792 / 364 / 60 |
| `mail expunge ann --folder Q* --every-message` | 838 / 276 / 100 | 10,997 / 3,384 / 360 |
| `restore account ann` | 4,370 / 1,532 / 330 | 40,043 / 7,418 / 830 (stopped) |

### Accounts in a domain that has a quota
`small.example` has ten accounts at both sizes.

| | 500 | 5,000 |
| --- | --- | --- |
| `one message to all` | 1,074 / 335 | 9,514 / 4,125 |
| `200 deliveries` | 1,845 / 571 | 1,186 / 783 |
| `15 unknown` | 31 / 7 | 17 / 14 |
| `200 login, LIST, quota` | 1,011 / 243 | 636 / 243 |
| `account list` | 79 / 2 / 60 | 208 / 4 / 80 |
| `account list u5@example.org` | 125 / 0 / 60 | 177 / 9 / 80 |
| `account add new@x.example --scheme PLAIN` | 225 / 22 / 50 | 228 / 69 / 70 |
| `account passwd u3@example.org --scheme PLAIN` | 319 / 44 / 80 | 196 / 53 / 70 |
| `account set u3@example.org --quota 1GiB` | 244 / 27 / 70 | 377 / 99 / 70 |
| `account app-password add u4@example.org phone` | 204 / 20 / 50 | 452 / 106 / 80 |
| `account rename new@x.example newer@x.example` | 255 / 40 / 70 | 1,119 / 234 / 110 |
| `account remove newer@x.example` | 281 / 47 / 80 | 544 / 189 / 80 |
| `account last-login` | 209 / 11 / 70 | 508 / 83 / 120 |
| `account last-login u5@example.org` | 318 / 16 / 70 | 291 / 48 / 90 |
| `account last-login --import -` | 269 / 10 / 70 | 403 / 29 / 100 |
| `quota *@small.example` | 330 / 11 / 80 | 203 / 10 / 70 |
| `folders *@small.example` | 231 / 13 / 70 | 154 / 11 / 90 |
| `mail search *@small.example --subject n7x` | 251 / 19 / 60 | 223 / 69 / 50 |
| `acl list *@small.example` | 288 / 8 / 70 | 332 / 61 / 80 |
| `sessions end *@small.example` | 186 / 7 / 80 | 447 / 9 / 80 |
| `export *@small.example` | 400 / 64 / 110 | 676 / 69 / 140 |
| `mail expunge *@small.example --folder * --subject n7x` | 274 / 9 / 70 | 340 / 12 / 70 |
| `undelete *@small.example` | 307 / 12 / 60 | 299 / 22 / 80 |
| `account set *@small.example --quota 2GiB` | 415 / 32 / 90 | 945 / 219 / 120 |
| `account lock *@small.example` | 446 / 34 / 90 | 401 / 106 / 120 |
| `account unlock *@small.example` | 417 / 37 / 80 | 1,039 / 245 / 110 |
| `quota *@example.org` | 465 / 47 / 80 | 1,177 / 475 / 180 |
| `folders *@example.org` | 565 / 72 / 100 | 1,248 / 652 / 400 |
| `mail search *@example.org --subject n7x` | 400 / 134 / 110 | 2,522 / 1,976 / 360 |
| `acl list *@example.org` | 517 / 55 / 80 | 584 / 273 / 70 |
| `sessions end *@example.org` | 258 / 6 / 60 | 188 / 10 / 80 |
| `export *@example.org` | 6,802 / 1,821 / 2,170 | 40,055 / 14,626 / 14,770 (stopped) |
| `mail expunge *@example.org --folder * --subject n7x` | 3,165 / 1,167 / 170 | 28,767 / 13,332 / 1,170 |
| `undelete *@example.org` | 3,801 / 1,663 / 180 | 40,015 / 16,719 / 940 (stopped) |
| `status` | 231 / 6 / 70 | 206 / 7 / 50 |
| `verify` | 1,264 / 539 / 60 | 8,941 / 4,883 / 70 |
| `backup` | 698 / 134 / 100 | 577 / 109 / 100 |
| `backup again` | 613 / 121 / 90 | 473 / 39 / 90 |
| `loss list` | 145 / 8 / 50 | 289 / 8 / 80 |
| `account set *@example.org --quota 2GiB` | 423 / 107 / 80 | 4,310 / 1,644 / 160 |
| `account lock *@example.org` | 1,070 / 234 / 110 | 3,547 / 1,673 / 320 |
| `account unlock *@example.org` | 1,103 / 244 / 90 | 2,899 / 2,128 / 200 |

### Recipients and grants, among 1,001 accounts
| | 90 | 900 |
| --- | --- | --- |
| `small` | 77 / 72 | 703 / 623 |
| `small again` | 35 / 31 | 578 / 379 |
| `1 MB` | 212 / 175 | 678 / 361 |
| `mail search -A --text hello` | 370 / 282 / 80 | 3,636 / 1,980 / 190 |
| `SETACL each` | 449 / 290 | 8,460 / 4,571 |
| `GETACL INBOX` | 1 / 1 | 3 / 3 |
| `EXAMINE Shared/ann/INBOX` | 1 / 1 | 4 / 1 |
| `100 guest NOOP` | 23 / 8 | 39 / 8 |
| `each guest opens` | 349 / 100 | 2,183 / 868 |
| `20 deliveries, all idle` | 270 / 186 | 309 / 294 |
| `sessions list` | 88 / 26 / 70 | 185 / 97 / 90 |
| `acl remove -A --folder * --user u1@example.org` | 4,454 / 4,178 / 70 (I42) | 3,687 / 3,588 / 70 (I42) |
| `status` | 97 / 6 / 50 | 138 / 10 / 70 |
| `verify` | 910 / 819 / 60 | 818 / 912 / 80 |
| `backup` | 358 / 256 / 100 | 421 / 284 / 100 |
| `backup again` | 127 / 31 / 100 | 106 / 25 / 80 |
| `loss list` | 116 / 23 / 70 | 94 / 3 / 70 |

### An attachment's size
| | 2 MiB | 20 MiB |
| --- | --- | --- |
| `LMTP` | 235 / 75 | 873 / 314 |
| `APPEND` | 140 / 49 | 1,242 / 267 |
| `FETCH 1 (BODYSTRUCTURE)` | 7 / 7 | 84 / 54 |
| `FETCH 1 (ENVELOPE)` | 1 / 1 | 4 / 1 |
| `FETCH 1 (PREVIEW)` | 18 / 5 | 58 / 24 |
| `FETCH 1 (BODY.PEEK[HEADER])` | 0 / 0 | 1 / 0 |
| `FETCH 1 (BODY.PEEK[1])` | 8 / 3 | 59 / 26 |
| `BINARY.SIZE` | 25 / 12 | 171 / 92 |
| `FETCH whole` | 15 / 6 | 95 / 31 |
| `20 pieces of BODY.PEEK[]` | 10 / 8 | 43 / 14 |
| `20 pieces of BODY.PEEK[P]` | 15 / 12 | 180 / 50 |
| `20 pieces of BINARY.PEEK[P]` | 86 / 37 | 638 / 189 |
| `SEARCH TEXT nothere9` | 44 / 22 | 275 / 84 |
| `TOP` | 1 / 0 | 2 / 1 |
| `RETR` | 157 / 16 | 1,909 / 155 |
| `export ann` | 332 / 24 / 110 | 1,468 / 108 / 260 |
| `status` | 205 / 7 / 80 | 377 / 8 / 90 |
| `verify` | 263 / 30 / 80 | 637 / 180 / 80 |
| `backup` | 388 / 41 / 100 | 732 / 115 / 240 |
| `backup again` | 232 / 10 / 80 | 217 / 12 / 60 |
| `loss list` | 171 / 6 / 60 | 218 / 6 / 60 |

### Parts of 5 KB
| | 30 | 300 |
| --- | --- | --- |
| `LMTP` | 28 / 13 | 211 / 68 |
| `APPEND` | 66 / 20 | 170 / 38 |
| `FETCH 1 (BODYSTRUCTURE)` | 3 / 2 | 15 / 6 |
| `FETCH 1 (ENVELOPE)` | 8 / 2 | 1 / 1 |
| `FETCH 1 (PREVIEW)` | 2 / 1 | 3 / 3 |
| `FETCH 1 (BODY.PEEK[HEADER])` | 6 / 2 | 2 / 0 |
| `FETCH 1 (BODY.PEEK[1])` | 5 / 1 | 13 / 5 |
| `BINARY.SIZE` | 6 / 1 | 13 / 5 |
| `FETCH whole` | 1 / 1 | 3 / 2 |
| `20 pieces of BODY.PEEK[]` | 93 / 15 | 41 / 11 |
| `20 pieces of BODY.PEEK[P]` | 78 / 9 | 28 / 7 |
| `20 pieces of BINARY.PEEK[P]` | 42 / 6 | 19 / 4 |
| `SEARCH TEXT nothere9` | 46 / 17 | 127 / 54 |
| `TOP` | 3 / 0 | 0 / 0 |
| `RETR` | 29 / 2 | 131 / 14 |
| `export ann` | 379 / 14 / 70 | 277 / 20 / 100 |
| `status` | 283 / 6 / 70 | 196 / 6 / 60 |
| `verify` | 356 / 16 / 60 | 307 / 25 / 70 |
| `backup` | 555 / 18 / 100 | 495 / 31 / 100 |
| `backup again` | 471 / 14 / 90 | 350 / 22 / 90 |
| `loss list` | 313 / 11 / 70 | 326 / 10 / 60 |

### Keywords, among 2,000 messages
| | 40 | 400 |
| --- | --- | --- |
| `STORE each on 20` | 618 / 124 | 9,961 / 2,117 |
| `SELECT INBOX` | 8 / 2 | 7 / 1 |
| `FETCH 1:* FLAGS` | 18 / 4 | 85 / 13 |
| `SEARCH KEYWORD tag3` | 43 / 8 | 11 / 11 |
| `a tenth on all` | 961 / 220 | 2,546 / 547 |
| `STORE 1:* FLAGS.SILENT (\Seen)` | 783 / 155 | 1,957 / 509 |
| `export ann` | 3,055 / 209 / 400 | 3,516 / 238 / 390 |

### Rules in a script
| | 50 | 500 |
| --- | --- | --- |
| `PUTSCRIPT address :is "fro` | 5 / 1 | 57 / 6 |
| `50 deliveries address :is "fro` | 904 / 175 | 2,184 / 315 |
| `PUTSCRIPT header :contains` | 5 / 2 | 30 / 4 |
| `50 deliveries header :contains` | 1,560 / 239 | 1,494 / 252 |
| `PUTSCRIPT header :matches ` | 2 / 1 | 36 / 6 |
| `50 deliveries header :matches ` | 1,081 / 176 | 1,423 / 230 |
| `PUTSCRIPT header :regex "s` | 2 / 2 | 87 / 13 |
| `50 deliveries header :regex "s` | 1,152 / 191 | 1,743 / 276 |
| `PUTSCRIPT body :text :cont` | 11 / 2 | 39 / 4 |
| `50 deliveries body :text :cont` | 3,183 / 476 | 17,227 / 2,549 |
| `GETSCRIPT` | 13 / 1 | 9 / 1 |
