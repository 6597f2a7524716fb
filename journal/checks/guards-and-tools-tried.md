# A test of the new guards, the operator's tools and the connectors

On real processes at b65d9ff1, with release 1.3.0, etcd, Dovecot and HAProxy. No power was cut. Each find showed in at least three runs of three, and its control held. The causes are by reading.

## Finds
| id | rank | in 1.3.0 | what goes wrong |
| --- | --- | --- | --- |
| OG1 | 1 | yes | `undelete` puts what a script discarded in a shared INBOX, where a guest reads it. |
| OG11 | 1 | yes | A repeated import carries a new right to a folder that is in use here. The guest reads mail that the source had taken out first, or never had. |
| OG2 | 2 | yes | With `--into`, undeleted and restored mail passes the guard, and meets a grant that lay unread. |
| OG3 | 2 | yes | A deletion apart that is later than the peer's grant lets `undelete` show that mail to the guest. |
| OG14 | 2 | not shown | A grant from a stand-in that is read after the rebuild passes the shield of `undelete --alone`. So does a grant of `a` without `r`. |
| OG4 | 2 | yes | Mail that is moved to another account is not kept for a legal hold that is unread. |
| OG5 | 2 | no | GX2's guard is passed by three writes in place of one, or by a pipelined CREATE. |
| OG8 | 2 | no | The undo of a restore that brought nothing takes an earlier restore's mail. |
| OG10 | 2 | not run | Two full sides hide that one has no route. `host stop` takes the other, and nobody can log in. |
| OG12 | 2 | yes | A stand-in that only the lost side lists is never read. Mail is missing, and `status` and `verify` exit with 0. |
| OG6 | 3 | no | A full side refuses a SETACL that narrows rights, and `acl set` fails on both sides. |
| OG7 | 3 | yes | `mail search` and `mail expunge` exit with 0 beside an unread stand-in that has matching mail. |
| OG9 | 3 | yes | Behind a proxy that is known only by `plain_from`, a pipelined QUIT deletes mail that never arrived. |
| OG13 | 3 | not run | After the guard's advised way out, a reload, status warns of the removed stand-in until a restart. |

## What held
| tried | outcome |
| --- | --- |
| 284 random procedures in five runs, under deliveries and deletions: lost disks, machines and witnesses, restores, `declare-gone`, cuts, kills, an absent stand-in and rolling upgrades. Two runs began on 1.3.0. | The guard ended by itself each time. Of 17,353 acknowledged messages none was lost or doubled, none of 3,556 deleted ones came back, and a held account's export had all its mail. |
| 136 random histories of 70 steps, with grants, renames, deletions, cuts, lost disks and backups, some on 1.3.0. Then each backup was restored and undone, and all mail undeleted, beside two guests. Apart, only one side deleted. | 134 showed a guest nothing new, each undo was exact, and all mail came back. The other two are OG3. |
| 14 set-ups for the guard, once each: no folder, a stand-in of 1.3.0, an emptied one, two of them, a damaged stream, `declare-gone`, `resume`, both disks lost | It ended, or status named a command for it, but for OG12 and OG13. That command was followed to the end only for the damaged stream. |
| `undelete --alone` beside a grant on the peer, in 11 mixes of cuts, renames and losses | Eight shielded the mail. The others are OG14. |
| A side at its ration | Reading, a first login, DELETEACL, holds, purges, undos, exports, backups, locks and `verify` work. |
| An `undelete` and a `mail move` of 60,000 messages on full disks | Each stopped with 1 and said why, and users could still delete. |
| This release's commands on a mixed pair, and on one of 1.3.0 | No leak. `--undo` exits with 1 against 1.3.0. |
| 11 changes of a fleet's settings | Two missing files and a bad URL were refused. Others were taken, restarted and taken back. With a `disk_budget` of 1 KiB, `fleet restart` had not ended after 150 s. |
| 90 searches and expunges over 300 folders beside up to 100 deliveries a second: linked, apart, and with a client that deletes all | All exited with 0. |
| 346 POP3 sessions through HAProxy, with STLS and with TLS, at sizes around the buffers' edges | No patient QUIT was refused, and a QUIT in the RETR's write deleted nothing. |
| 1,034 random regular expressions that the import did not call doubtful, on 44 subjects, in Pigeonhole and here | 949 agreed. 82 differed only on a long s or a Kelvin sign, two on `é` as well, and `^(^a){2}$` on `aa`. |

Postfix's settings and the rule for `+tag` were only read. Seeds and the off-site copy were not tried.

## Leads
- By reading: under the guard, deleted mail doesn't give way at 75%, and does once the disk is full. So the guard can itself lead to the loss of mail whose hold is unread. stand-in.md doesn't say so.
- `fleet settings` asks nothing when a network is added to `lmtp.proxy_from`, which shut out every MTA at once (seen once). With loopback in `admin.proxy_from` the agent's open connection went on; a new one was not tried.
- By reading: an import gives the source's rights to a folder whose mail has failed to follow. That may be OG11 with no use of the folder here.
- By reading: `--undo` doesn't ask whether the sides are in step, so a side that lacks the last restore's record may take the one before.
- After a large `undelete` on a full pair, status said for at least 25 s that the peer was lagging (seen once). That may forbid a stop.
- By reading: `verify` counts nothing if a deleted message's body is absent on both sides.
- Not tried: `host stop` beside a side that lacks one of several volumes, or can't reach LDAP; the end of the guard's day; a change of keys under the guard.
