# Open bugs

Independent tests of 1.1.0 showed these on real processes, but for K82, which a seed shows. The ranks are model-labelled: 1 is the gravest.
Only K88 has a test here that is expected to fail.

## Catch-ups, retries and merges
| rank | id | what goes wrong |
| --- | --- | --- |
| 1 | RP10 | `\Deleted` crosses ahead of the COPY that was made first, so a lost disk and a CLOSE take mail that both disks held |
| 1 | RP8 | A cut in a catch-up makes one side merge a user's new folder into the old one of that name, so the new folder vanishes and its mail ends in Trash |
| 1 | RP9 | Mail that is moved to a folder after a guest's rights there were revoked crosses ahead of the revocation, and the guest reads it |
| 1 | CO3 | A MOVE to another account's new folder crosses ahead of that folder, so the peer files it in that account's INBOX, where POP3 deletes it from both sides |
| 1 | LM9 | A refused redirect's deletion crosses ahead of the user's copy of that mail, so one lost disk takes mail that both disks held |
| 1 | CO1 | With the peer down, mail that is moved back after a RENAME of INBOX returns under its old UID, below UIDNEXT |
| 1 | CO2 | Two imported folders with one UIDVALIDITY keep it when each side renames one to the same name, so a UID names two messages |
| 1 | LM8 | A user's SETACTIVE commands during an outage each take 12 MB at the catch-up, so a thousand take the side that has the only copies to 12 GiB |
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
| 3 | RP11 | A large folder that is emptied while the peer is down keeps a record for nearly every message, long after the retry window |
| 3 | CL8 | While the peer is away, renaming a new folder changes its MAILBOXID |

## Rollbacks, clones and rebuilds
| rank | id | what goes wrong |
| --- | --- | --- |
| 1 | DR2 | A machine that goes back to a snapshot with its memory drops the mail that it acknowledges before it links again, and status says OK |
| 1 | AT1 | A snapshot with its memory also loses APPENDs, even after `admit`, and can revive deleted mail, with status OK |
| 1 | K88 | A machine that has just been admitted is rebuilt from an old copy of its peer, and status says OK |
| 1 | AT2 | K88 also loses the mail that the admitted machine took after its rollback |
| 1 | K82 | Mail that a backup holds only as a proposal is dropped in the rebuild. The judge was changed to excuse it. No script: `twinlab sim --replay 3300158489` |
| 1 | OP11 | The runbook's steps for "A link would mix two people's mail" run on the other side: they export the wrong person's mail, and purge mail that is in no export |
| 1 | OP10 | While the link is down, `acl remove` run on both sides reaches only one, so the guest goes on reading, and both runs exit with 0 |
| 1 | L70 | A used clone's deletions count once the other side has been rebuilt |
| 1 | J39 | A spare that was filled from a clone passes for the side, and its deletions count |
| 2 | K83 | `admit` brings deleted mail back |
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
| 3 | K87 | A resumed or rebuilt side keeps tombstones for good |
| 3 | RC9 | `declare-gone` in a partition gives a message two new UIDs on one side in one break |

## Disks and volumes
| rank | id | what goes wrong |
| --- | --- | --- |
| 1 | RC7 | One bad byte in the MANIFEST of a rebuilt side drops the mail that the rebuild brought, status says OK, and replacing the other disk loses it all |
| 1 | D73 | Large mail that is acknowledged just after a volume was swapped lies on the wrong disk, and is lost |
| 1 | ST2 | After a lost volume is replaced, status calls the pair safe, counts no mail on one disk, and never turns critical, while most of that mail has yet to cross |
| 2 | ST1 | `verify` says that both copies are whole though a large message or a metadata table has rotted on the disk, as it reads those from the page cache |
| 2 | ST10 | `verify --resume` exits with 0 and says that both copies are whole and the same, while a side lacks the mail that came during its restart |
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

## Deleted, held and purged mail
| rank | id | what goes wrong |
| --- | --- | --- |
| 1 | FL7 | Mail that a user deletes while the account is being moved is destroyed, even under a legal hold |
| 1 | FL4 | In a fleet, `account erase` on another pair's server ignores a legal hold: the account can never be restored, and `pair remove` gives up the held mail |
| 1 | FL2 | A lone pair's removed account under a legal hold is forgotten when the pair joins a fleet, and `pair remove` then gives up its only copy |
| 1 | FL3 | An account with no live message counts as having no mail, so a joining pair doesn't claim it, and a move destroys its held mail without `--discard` |
| 1 | UP8 | Once a side has gone back to 1.0.0, `keep_removed` erases accounts that are under a legal hold, and still does after that side is upgraded again |
| 1 | UP1 | A legal hold that reaches a side while it runs 1.0.0 is not obeyed there after the upgrade, so one new disk loses the held mail |
| 1 | ST4 | Status calls the pair safe while mail under a new legal hold is on one disk only, so replacing that disk loses all of it, and nothing says so |
| 1 | OP2 | `mail expunge --no-flag` takes a keyword with a non-ASCII letter, which no message can have, and so expunges the whole folder |
| 1 | OP3 | `mail expunge` purges mail that a user has just flagged to keep, and lists as purged mail that a user has just moved and still has |
| 1 | OP5 | `undelete` puts a deleted private folder's mail in a shared folder that has taken its name, where guests read it |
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
| 3 | OP8 | Status sends the operator to `twinbox quarantine` for a removed account, and that command says that there is no such account |

## Accounts, logins and quotas
| rank | id | what goes wrong |
| --- | --- | --- |
| 1 | AC9 | A new machine that is linked files a reused name's mail with the name's earlier owner, while the accounts' history is still crossing |
| 1 | AC5 | A restarted side that is linked and "caught up" lets a locked user in for as long as other account changes are crossing |
| 1 | AC4 | A side that was paused lets a locked user send, and read mail that came after the lock, though it can reach its peer |
| 1 | AC15 | A fleet's side opens its ports before it has followed the directory, and lets in a user who was locked while it was down |
| 1 | FL8 | A fleet's side that was down past etcd's compaction lets a locked user in with their old password for a second after it starts, though etcd is there |
| 1 | AC14 | A linked side that can't reach the database ignores its peer's hold: the old owner reads the new owner's mail, which is later erased with no warning |
| 1 | AC1 | A master user still opens every mailbox after the only line of the masters file, or that file, is deleted |
| 1 | AC2 | Once the id column is taken out of the query, a row that is deleted and made again for somebody else opens the old owner's mail |
| 1 | AC7 | Mail for `smith+jones+Lists@` goes to Smith, and not to the account `smith+jones@`; with no Smith it bounces |
| 1 | F14 | The first mail for a database's new account `smith+jones@` goes to `smith@`, for good |
| 1 | AC6 | On a linked pair, account commands that run on the two sides at the same moment undo each other, and both exit with 0 |
| 1 | KN1 | A new quota on one side, while apart, brings back a member whom the other side removed from a shared mailbox |
| 1 | G42 | Unlocking a domain unlocks a stolen account that had been locked by name |
| 1 | OP1 | `acl set` and `acl remove` split a folder's name at its comma, so they share the wrong folder, or revoke nothing, and exit with 0 |
| 1 | AC3 | Mail bounces for an alias that the database lists for a shared mailbox, or for any other account of the file |
| 1 | AC11 | One user's Argon2 hash with a huge `m=` ends the server at any login for that name, on both sides |
| 1 | AC12 | One login against one very slow password hash keeps other users from logging in, for days or until a restart |
| 2 | AC10 | A new machine takes a `lock` out of its own account file, because a command had once unlocked that account |
| 2 | AC18 | `account lock` exits with 0 and says nothing, but doesn't count on a linked side whose account file is cut short |
| 2 | AC19 | `account passwd` doesn't end a session that logged in with an OAuth token, even one that has expired |
| 2 | AC20 | `account accept --keep-mail`, repeated on a stopped side as it advises, later lifts the hold against the name's next owner |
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
| 3 | AC13 | `/api/status` names accounts to a caller with no token, while a new machine is kept from linking |
| 3 | AC17 | A user gets no quota warning if both linked sides take mail for the account as it passes the level |
| 3 | PR11 | A token, certificate or age key with a byte order mark is refused for a wrong reason |
| 3 | PR14 | A certificate chain silently loses a block that follows a byte order mark, so clients can't verify the server |

## Backups, the off-site copy, imports and exports
| rank | id | what goes wrong |
| --- | --- | --- |
| 1 | BK7 | If `backup --check` finds a point missing, the follower doesn't mend it: it goes on writing points that can't be restored, and status says OK |
| 1 | BK4 | After `backup --check` finds one bad byte in an old pack, the follower prunes its catalog, and all its sound erased mail can't be restored |
| 1 | PR1 | A moment of 404s from a proxy before the bucket makes the follower delete packs that its history needs |
| 1 | BK10 | Once the link to the account file is replaced, the off-site copy keeps the old file, so a restored pair lacks new accounts and takes old passwords |
| 1 | BK5 | A backup from early in a rebuild counts as the newest, and `restore server` takes it with exit 0, though it lacks nine tenths of the mail |
| 1 | BK3 | A backup of a replaced machine exits with 0 and counts as the newest, though that machine knows that its disk is old |
| 1 | PR3 | `backup --encrypt-to ""` writes all mail in clear text, and exits with 0 |
| 1 | UP2 | `import imap --master` through nginx gives every account the master's own mail and none of its own, and exits with 0 |
| 1 | UP6 | An import gives a guest the rights that Dovecot's global ACL file takes away, so the guest reads mail that was closed to them |
| 1 | LM11 | `export --all` leaves out mail that waits for the relay, and exits with 0 while status says OK, so going back to Dovecot loses it |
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
| 3 | UP7 | upgrade.md says to put the old release back if the sides share no protocol, but by then the old release refuses its data folder |
| 3 | PR13 | `config from-dovecot` warns that there is no full-text index, though one is on by default |
| 3 | PR18 | A backup to a folder that can't be written says that another backup is running |

## Fleets
| rank | id | what goes wrong |
| --- | --- | --- |
| 1 | L5 | `pair drain` and `pair remove` give up a pair that has the only copy of a delivery |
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
| 1 | CL2 | One tiny message from any stranger makes every body search of its folder fail, and ends every session that asks for its PREVIEW |
| 1 | CL14 | One stranger's message of 7 MB makes the search index rebuild itself without end, at a whole core and 12 MB of writes a second |
| 1 | CL1 | One user's FETCH of many header fields keeps every core busy long after the client has gone, and SIGTERM then fails after 25 s |
| 1 | CL3 | One short FETCH holds 100 MB that no allowance counts, so twenty sessions of one account take 2 GB, and a few hundred take the machine |
| 1 | CL4 | A pipelined STORE that waits in its run counts against no allowance, so 200 sessions of one account hold 1.5 GB |
| 1 | CL6 | At a planned stop the server resets a client that pipelines, so it gets no BYE, and some 50 messages that it never got are marked `\Seen` |
| 1 | B1 | A pipelined POP3 QUIT deletes a message of which the client's machine has had only 2% |
| 1 | B23 | A Sieve pattern with `.{,2000}` is accepted and read as plain text, so a rule discards mail that it should keep |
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

## Crashes and power cuts
| rank | id | what goes wrong |
| --- | --- | --- |
| 3 | PC1 | A crash hides a move from the Junk hook |
| 3 | PC2 | A power cut after `init` empties the pair's key |

## Upgrades and imports
| rank | id | what goes wrong |
| --- | --- | --- |
| 1 | UG1 | An account that 1.0.0 put on hold opens its old owner's mail to whoever is given that name after the upgrade |
| 3 | UG2 | A repeated `import imap --sieve` deletes an account's scripts with no copy and no note, and says "0 changes" |
