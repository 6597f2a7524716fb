# Open bugs

Independent tests showed these on real processes. The ranks are model-labelled: 1 is the gravest.
Each has a script in [test/known](../test/known/known_test.go), which is expected to fail: `make known BUGS=ID-` runs one.

## Catch-ups, retries and merges
| rank | id | what goes wrong |
| --- | --- | --- |
| 1 | RE1 | A side that is paused while alone answers from stale records as it wakes, though it can reach its peer |
| 2 | CO4 | Mail that was sent again is lost when a move and a deletion cross, if its first copy was once rescued in that way |
| 2 | CO5 | A move that ends in the folder where it began brings back mail that the other side has deleted by way of Trash |
| 2 | CO10 | A flag that has followed a message from another account makes its next MOVE drop an earlier flag of the peer's |
| 2 | KN15 | A deleted message comes back as its own first attempt, if a script filed the retry and none filed the first |
| 2 | KN11 | A retried delivery ends in two folders for good, if a client moved it before the sides met and only one side ran a script |
| 2 | KN14 | A retried delivery ends twice in one folder, if a twin was renamed there and back before the sides met |
| 2 | CO6 | A message for two aliases that is filed on a different side for each comes back by a retry, after its folder was deleted |
| 2 | RP5 | When one side has pruned a tombstone and the other has not, the same mail sent again and retried across a partition ends twice in INBOX |
| 2 | BK9 | An MTA's retry doubles a message that `restore account` has brought back from a lost side |
| 2 | OP7 | An MTA's retry doubles a message that `quarantine release` has given to its user |
| 2 | KN12 | A retried message's INTERNALDATE changes when it is moved, undeleted or restored |
| 2 | CO7 | A large COPY by sequence numbers says OK without the messages that another session expunges meanwhile |
| 2 | CO8 | A folder that is deleted during a large COPY comes back, with a part of the copies |
| 2 | RP1 | With the peer down, a RENAME during a large COPY is half undone, and the copies end in two folders |
| 2 | RC4 | A retry brings a side the body of mail that it hides, and the side goes on hiding all but one of a script's copies |
| 2 | BK2 | `restore account --alone` reports mail as restored and exits with 0, but the user can't see it until a peer links |
| 2 | K4 | A lone side discards and rejects mail by a script that the user has replaced on its peer |
| 2 | H7 | On a linked pair, a stall of 0.7 s lets two guests each move the same message to their own account |
| 2 | B25 | A RENAME to `Public` that races a CREATE hides a public folder from that user |
| 2 | RP4 | Large messages start again from their first byte on each link, and share it, so a link that is reset now and then never carries any of them |
| 2 | RP2 | On a copy-only link, a backlog of mail with one ordinary keyword gets its accounts set aside, and status stays critical |
| 2 | MR1 | A restored side gives 250 for the retry of mail that was given up, and the rebuild drops it |
| 2 | MR6 | A retry doubles a message that was given up and then restored |
| 3 | RP11 | A large folder that is emptied while the peer is down keeps a record for nearly every message, long after the retry window |
| 3 | CL8 | While the peer is away, renaming a new folder changes its MAILBOXID |

## Rollbacks, clones and rebuilds
| rank | id | what goes wrong |
| --- | --- | --- |
| 1 | MR2 | In a fleet, a snapshot with its memory still drops the mail that it took, if it is restarted before it links |
| 2 | limit3 | A machine that is rolled back, or a copy that is resumed, uses a UID again |
| 2 | DR1 | A machine that is rolled back within its peer's outage reuses UIDs though it meets its peer before any client, and status says OK |
| 2 | admit | `admit` undoes an acknowledged deletion, flag, revocation and lock |
| 2 | OP12 | `admit` doubles mail that was deleted and undeleted on the admitted machine |
| 2 | OP13 | `admit` leaves a legal hold on the admitted side only, so `quota --all` doesn't show it, and a purge that exits with 0 can be undeleted |
| 2 | KN19 | A rolled-back machine beside a peer with a new disk has lost mail, and status says OK, though the peer kept its witness |
| 2 | DR3 | A real side is refused as a spare after one start without its disk, if only its peer stored that meeting |
| 2 | O9 | Deleted mail that came back in a gap stays when the right disks return |
| 2 | RP6 | Restoring one side from a backup that was taken in a catch-up gives all of a folder's mail since then new UIDs, on both sides |
| 2 | RP7 | A disk that dies while its clients move mail costs that mail its UIDs, though status said "keeps every UID" and the witness is clear |
| 2 | MR3 | A replaced machine's snapshot with its memory says that it has handed over all, though the pair has passed over its mail |
| 2 | MR4 | What a clone has deleted from a shared folder by way of Trash escapes the quarantine, and status says OK |
| 3 | K87 | A resumed or rebuilt side keeps tombstones for good |
| 3 | RC9 | `declare-gone` in a partition gives a message two new UIDs on one side in one break |
| 3 | MR5 | `acl remove` on a stopped side acts on its peer and doesn't say so, so a guest goes on reading in a partition |

## Disks and volumes
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | ST1 | `verify` says that both copies are whole though a large message or a metadata table has rotted on the disk, as it reads those from the page cache |
| 2 | ST3 | A hung volume goes unnoticed unless small mail is being written to it: large deliveries hang while status says OK and `/readyz` says ready |
| 2 | ST5 | A volume that has turned read-only still counts as free room, so its side defers all mail with status OK, and deleting mail frees nothing |
| 2 | ST11 | With `volumes`, one emptied or deleted log, or a deleted `volumes.json`, keeps a side down until an operator accepts it, where it should heal by itself |
| 2 | ST12 | After a volume was away for a moment, its side keeps all that mail twice and never collects it, so it can stay out of disk until the next scrub |
| 2 | KN13 | After a volume was away for three seconds, a lone side's backups lack all of its mail, though clients read it |
| 2 | ST9 | A full side refuses a MOVE to Trash if it lacks the body of any one of the messages, so most clients can't delete there |
| 2 | SS1 | On a full pair `account erase` frees nothing: it waits for the catch-up, and the catch-up waits for room |
| 2 | KN10 | A server that is restarted on a full disk opens no port, though it holds 113 MiB in reserve |
| 2 | OP6 | Erasing a large account holds all its records in memory at once, on both sides, and takes them far past their limit |
| 3 | J8 | A server that can't start a new log ends in a panic that doesn't name the error |
| 3 | PC1 | After a crash, moves to Junk stand that the Junk hook never hears of |
| 3 | PC2 | A power cut soon after `twinbox init` leaves the pair's key and configuration empty |

## Deleted, held and purged mail
| rank | id | what goes wrong |
| --- | --- | --- |
| 1 | BH1 | `keep_removed` erases a held account's mail on a pair that doesn't own it |
| 1 | BH2 | `--release-legal-hold --pair` lifts the owner's hold |
| 1 | BH3 | `restore account` puts private mail in a shared folder that has taken its name |
| 2 | RC6 | Mail that is deleted on a linked pair before its body has crossed is kept on one disk only, though status counts it on both, so one new disk loses it |
| 2 | ST6 | A volume that is away for three seconds makes its side destroy the deleted mail that it keeps, though the disks are only 40% full |
| 2 | ST7 | Damage to one metadata file loses mail under a legal hold that was deleted while the peer was away, and status and `loss` say that nothing is lost |
| 2 | RC8 | One lost metadata file destroys mail under a legal hold that came and went while the peer was down, and status says OK |
| 2 | OP14 | `loss acknowledge --alone` destroys the peer's sound copy of mail that is under a legal hold |
| 2 | KN18 | Restoring a pair from a backup that is older than a legal hold lifts the hold, and nothing says so |
| 2 | Q6 | `account erase` takes mail that a lone side acknowledged after the removal, and nobody is told |
| 2 | ST8 | After an outage, `undelete` goes by the returning side's stale record: mail comes back without its flags, and `--deleted-since` brings back mail that was deleted earlier |
| 2 | RC10 | After an account has moved to another pair, `undelete` brings filed mail back twice |
| 2 | OP4 | A second `undelete` that reaches further back doubles each message that the first brought back to Trash |
| 2 | ST13 | A purge during a catch-up exits with 0, but the returning side keeps a deleted copy of the message, and `undelete` brings it back |
| 2 | OP9 | Mail that was purged after `declare-gone` can be undeleted once the peer comes back with its disk |
| 2 | S35 | After one side is restored from a backup, `undelete` brings back mail that was purged since |
| 2 | KN17 | Erased mail stays readable in the data folder |
| 2 | BH4 | `pair reclaim` lifts an account's legal hold, and says nothing |
| 2 | BH5 | `undelete --alone` puts private mail in a folder that the other side has shared |
| 2 | BH7 | A backup from a rebuild counts as whole and newest, though it lacks the held mail |
| 3 | OP8 | Status sends the operator to `twinbox quarantine` for a removed account, and that command says that there is no such account |
| 3 | BH6 | A fleet refuses a hold on a listed account that was renamed and removed before its pair joined |
| 3 | BH8 | An export says that mail in quarantine waits for the relay |

## Accounts, logins and quotas
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | AC10 | A new machine takes a `lock` out of its own account file, because a command had once unlocked that account |
| 2 | AC18 | `account lock` exits with 0 and says nothing, but doesn't count on a linked side whose account file is cut short |
| 2 | AC19 | `account passwd` doesn't end a session that logged in with an OAuth token, even one that has expired |
| 2 | L41 | With a database without ids, a row that is deleted and made again between two listings opens the old owner's mail |
| 2 | Q7 | Two people who are given one name on the two sides, while apart, share a mailbox |
| 2 | Q17 | A pair that is restored with an old account file gives a name's new owner the old owner's mail |
| 2 | L43 | An ID token logs in unless `oauth.scope` is set |
| 2 | KN3 | With `login_by_bind`, a changed password works again as soon as LDAP is down |
| 2 | KN4 | With `login_by_bind`, a new password ends no session |
| 2 | KN9 | With `login_by_bind`, an app password still logs in after LDAP has locked the entry |
| 2 | PR15 | After a stranger has guessed passwords through Postfix, other senders with the right password get 454 |
| 2 | PR6 | An account file in Windows-1252 passes `config check`, and mail for each name with an accent bounces |
| 2 | PR8 | A domain with an umlaut and its `xn--` form count as two: its certificate is never shown, and mail in the other form bounces |
| 2 | AC8 | While the relay is down, one user's waiting redirects make mail for the whole domain bounce with 552 |
| 2 | B16 | With `quota.reply = 552`, mail bounces by a quota that the database has already raised |
| 2 | KN2 | With `at_rcpt` and 552, the retry of a message that has arrived is bounced |
| 2 | RE2 | On a side that was paused, a locked user's open sessions still read new mail and store a script |
| 2 | RE3 | A side with a new disk counts its own pause as its peer's silence, and lets a locked user in |
| 2 | RE4 | While account changes are crossing, a guest reads a removed account's folders, and moves mail into it |
| 2 | RE5 | A linked side that can't write its account file lets a locked user and an old password in |
| 2 | RE6 | On the side that stayed up, each recipient and login waits behind the account changes that its peer fetches |
| 3 | AC13 | `/api/status` names accounts to a caller with no token, while a new machine is kept from linking |
| 3 | AC17 | A user gets no quota warning if both linked sides take mail for the account as it passes the level |
| 3 | PR11 | A token, certificate or age key with a byte order mark is refused for a wrong reason |
| 3 | PR14 | A certificate chain silently loses a block that follows a byte order mark, so clients can't verify the server |

## Backups, the off-site copy, imports and exports
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | K76 | After a rollback from off-site, restoring the second side with an `--at` in the abandoned time empties the INBOX again |
| 2 | BK1 | A pair that is restored from off-site has deleted and purged mail again, if one side's copy is older than the other's |
| 2 | BK13 | Five minutes after a side has died, `restore account --alone` ignores the mail that only its copy has, if that was copied within 2 s of a cut |
| 2 | BK6 | `restore account` from off-site brings back each message twice that was lost on both disks, if a side was down at that time |
| 2 | BK8 | `restore account` can't bring back the Sieve scripts of an account that had no mail when the backup was taken |
| 2 | BK12 | `restore server` from off-site writes all mail to the volumes again: it fails if they are over half full, and what it leaves there keeps the side out of disk |
| 2 | PR2 | On a line to the bucket under about 1.9 Mbit/s, the first off-site copy sends 100 MB, throws it all away, and starts again |
| 2 | PR4 | A target typed as `s3:BUCKET/FOLDER` becomes a local folder, and status says that the off-site copy is current |
| 2 | PR12 | With the target `s3://BUCKET//FOLDER`, status says OK, but all mail is sent again in every round, and that target can't be read |
| 2 | UP3 | Once a Dovecot user has deleted a folder that has a subfolder, every import of that account fails, keeps deleted mail, and doubles renamed folders |
| 2 | UP4 | Dovecot's virtual folders are imported as real ones, so all mail is doubled, and mail bounces for a user at 61% of the quota |
| 2 | UP5 | After a repeated import, a CONDSTORE client keeps a wrong flag for good if that flag was set and cleared again between two runs |
| 2 | PR10 | `config from-dovecot` carries a quota that Dovecot's userdb overrode, so mail bounces that Dovecot took |
| 3 | BK11 | If each side restarts more often than every half of `--keep`, dead packs are never rewritten, so erased mail stays in the off-site copy for good |
| 3 | PR13 | `config from-dovecot` warns that there is no full-text index, though one is on by default |
| 3 | PR18 | A backup to a folder that can't be written says that another backup is running |
| 3 | UG2 | A repeated `import imap --sieve` deletes an account's scripts with no copy and no note, and says "0 changes" |

## Fleets
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | KN5 | A fleet bounces a new account's mail while its database lists nobody, and status says OK |
| 2 | KN8 | Nothing notices a dead `account follow`, so an account that is disabled in the database goes on logging in |
| 2 | KN20 | A fleet's server without `database` bounces a new account's mail until the next listing |
| 2 | KN16 | Status says OK while a pair can't follow the directory, so a lock that never arrives goes unnoticed |
| 2 | KN6 | After a restore of etcd, an account that was added since bounces, though its pair has its mail |
| 2 | KN7 | Once an etcd that was restored without a bump has overtaken a server's revision, the server follows it and never gets the changes in between |
| 2 | T40 | While a pair joins a fleet, its first side bounces an account that the second has been given |
| 2 | FL13 | A replaced machine that boots after a restore of etcd claims every account that has left its pair since, and their real pairs stop serving them |
| 2 | FL5 | A side that was down during a restore of etcd serves nobody, without end, if a pair has been added since |
| 2 | FL6 | After a restore of etcd, a side that serves no account says "ready", so the router sends logins there though its peer would serve them |
| 2 | FL11 | After a restore of etcd, `account erase` leaves a whole copy of the account on the pair that it was moving to, and nothing says so |
| 2 | FL1 | A move during a rebuild leaves behind the owner of a guest's shared folders, so the guest loses them, and the command exits with 0 |
| 2 | FL9 | A move holds all of an account's records in memory at once, so one large account takes the new pair's server far past its limit |
| 2 | PR9 | Once the reader of its log has gone, the router dies at the next mistyped login |
| 2 | PR17 | While its log is blocked, the router stops hearing of the sides, and sends all logins to one that is down |
| 2 | PR7 | A pair whose account file has a byte order mark can't join a fleet: its first account gets no mail, and the advice doesn't help |
| 2 | AC16 | In a fleet, a member who has only app passwords can't open a shared mailbox |
| 2 | FL12 | A renamed guest on another pair is listed under their old name, and their right can't be revoked by the name that they have |
| 3 | FL10 | If one pair keeps a large domain, `rebalance` gives a new pair nothing, and exits with 0 |

## IMAP, POP3 and Sieve
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | CL7 | While a side prepares summaries of one stranger's message, SIGTERM waits 25 s and exits with 1, though the side has no clients |
| 2 | CL9 | On a healthy pair, a MOVE to another account often files its mail in random order, and can skip the owner's quota warning |
| 2 | LM6 | One ordinary `body :regex` rule fails on a message of 6 MB, so no script applies, and the user's redirect is never sent |
| 2 | LM7 | A sender who pads the header to 1 MiB hides From and the spam score from all scripts |
| 2 | LM3 | On a healthy pair, `duplicate` keeps both copies, and `vacation` answers twice, when two messages come at the same moment |
| 2 | LM2 | A quota warning that a script forwards loses its From field |
| 2 | LM4 | The mail log holds a message's subject, if a script's `reject` quotes it |
| 2 | LM5 | One message on which the spam filter hangs up stops the Junk hook for all accounts, for good |
| 2 | N7 | A seal that is copied from one archived message keeps any later mail to that address out of the operator's archive |
| 2 | LM12 | A script within the limits takes 25 s or more to compile, and that goes on after its client has gone |
| 3 | CL10 | A large UID MOVE gives no COPYUID at all if another session has expunged one of its parts |
| 3 | CL11 | SEARCH FROM misses an address that is pasted with its quotes, and a part labelled `base64;` is neither decoded nor searched, unlike in Dovecot |
| 3 | CL13 | After ENABLE IMAP4rev2, a `message/global` part gets a BODYSTRUCTURE that is outside the grammar, and its sections are empty |

## Waits
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | RP3 | While the peer is down, the first look at each folder rereads the account's whole backlog, so a LIST with STATUS takes 17 to 28 s |
| 2 | CL12 | Every user's LIST waits 15 s for the public account when that can't be served, and 15 s more for each such account that ever shared a folder with them |
| 2 | V12 | After `import --more`, an account is refused for the peer's whole outage, even after `declare-gone` |
| 2 | CL5 | A tiny CATENATE waits 30 s for any other upload of its account and is refused, and the account's other APPENDs wait behind it |
| 2 | PR16 | With the shipped Postfix lines, one frozen side holds up each incoming RCPT for 200 s, though its peer is well |
| 3 | LM10 | A relay that allows fewer than eight connections gets about three redirects each 15 s |
