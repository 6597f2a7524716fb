# A test of the fixes to accounts, the router, Sieve, public folders and imports

A model that wrote none of them read the changes from b65d9ff1 to af8000b9, and tried them on unchanged programs as separate processes (af8000b9, and then 653d5021), with etcd, Postfix, Dovecot, slapd and release 1.3.0.

## Finds
Each has a page, and a script whose control holds.

| id | rank | fix | in 1.3.0 | what goes wrong |
| --- | --- | --- | --- | --- |
| AV1 | 1 | K317 | no | A sender who adds one field and sends twice gets the second copy past the operator's quarantine or discard, into INBOX. |
| AV3 | 2 | K203 | yes | A side that had shown no public folders shows the new account's mail under the old numbers. |
| AV4 | 2 | K125 | had no such lock | A move lifts a lock that was set while etcd was away, and status turns OK. |
| AV2 | 3 | PB12 | no | A router's restart cuts an APPEND after half of `--drain`. |
| AV5 | 3 | K285 | no | After a stay on a pair with 1.3.0, a late disk's RENAME undoes a later one. |
| AV6 | 3 | FD5 | milder | Six refused nameless tokens slow an address's token logins to one a second, on all pairs. |
| AV7 | 3 | K203 | no | A survivor refuses the public folders, and renumbers them again, for a change that is long done. |
| AV8 | 3 | SH9 | yes | With sharing off, an own folder takes a shared one's name and numbers. |
| AV9 | 3 | K285 | no | A late DELETE that is made again takes rights that were given later. |

## What held
Each was run once.

| part | tried |
| --- | --- |
| Load | Two pairs behind a router, with Postfix: five restarts of the router (one with etcd frozen), two stops, a kill, a freeze, a cut and a move. Of 13,175 APPENDs and submissions, each that got OK is there once, none that got NO is, and the sides are the same. All 2,081 SMTP logins got 235, no IMAP login failed, and nothing bounced. No APPEND was made without an answer, but for two in the freeze. |
| The old scripts | K292, K194, K317, KL6, FD3, FD5, FD6, FD8, PB12, KL7, K305 and K285: 12 of 12. |
| Locks | Forwards stay stopped through a new listing from LDAP, a rename and a move. A domain's lock and unlock leave an account's own choice alone. Beside 1.3.0 a lock and an unlock work from either side, and that side forwards as the page says. A stopgap ends own and members' sessions on both sides, and outlasts a restart. |
| Forwards | They go on with LDAP or etcd away, also after a restart. A retry on either side sends and files nothing twice. With the peer frozen, forwarded mail under an archiving script waits a quarter of a second, as other mail does (16 accounts). |
| KL6 | Four values in each of seven kinds of argument failed no script of the operator's. |
| Router | A FETCH of 32 MB that takes 24 s outlasts a restart, with commands pipelined behind it. A server carries out no half line of IMAP or POP3 at a half-close. |
| Container | With `TWINBOX_LOOPBACK=untrusted`, Postfix defers and doesn't bounce, IMAP offers no clear login, and the admin port shows nothing without a token. `status`, `account lock`, `verify`, `sessions` and `backup` work. No runtime was tried. |
| Public folders | The former account erased, moved to another pair, or removed and added again; a peer with 1.3.0; a rebuilt disk. |
| SH6 | 48 races (`inbox` in lower case, another folder, a guest's move, one side) left each message once. A RENAME of INBOX beside four busy movers took 0.26 s, and 600 messages stayed 600. |
| Imports | Six real folders of copies in a second namespace, with odd names, all came. Three unmarked virtual ones doubled nothing. One that was empty at the first run stays here as an empty folder. |
| K285 | With both pairs on this release, late renames (of a parent, to a taken name, against a later one), deletions and a script ended as they do with no move, but for AV9. |

## Tests that the fixes changed

| test | verdict |
| --- | --- |
| `TestACopiedSealKeepsNothingOutOfTheArchive` | Each case now has a new account, so the memos of K317 don't count. That follows the change, and its assertions are the same. But it no longer covers one account that gets several such messages, which is where AV1 lies. |
| `TestAMoveCannotOverfillItsDomain` | Follows K237 on purpose. It still demands the refusal with the peer stopped, and adds COPY. |
| `TestALockNamesTheSidesThatHaveNotHeardOfIt` | Gives `--config`, which the list of guests needs. As strict. |
| ops/accounts, postfix and Pigeonhole tests | New signatures only. As strict. |
| test/layout's guard | Lists `Outbid` as reversible, beside `CloseGaps`. Right. |
| The scripts taken out of test/known | The twelve above hold on the new code. K112's went because it is now called a limit; its proof was not checked. |

## Words that claim more than the code does
- docs/shared-folders.md has dropped its warning about another public account, and K203's page names only two new disks as a gap (AV3). That page's "does nothing the second time" fails in AV7.
- docs/fleet.md: "after its present command, within `--drain`" (AV2); "Status warns until you have repeated it" (AV4).
- K285's page: facts that 1.3.0 has moved "keep the old rule" only if 1.3.0 is the target (AV5).
- The changelog lacks three steps. A container that is started as 1.3.0's page says defers all of a local MTA's mail, with status OK, until it has `TWINBOX_LOOPBACK=trusted`. A router's limits on failures don't follow those that the servers have raised. `account lock` now stops forwards.

## Leads
- One slow pair may hold the five lanes that all of a master user's logins from one address share in a router, and so delay other pairs' logins.
- A router that sheds a session may drop a POP3 QUIT that waits for its receipt. By reading, mail then comes twice, and none is lost.
- The data folder's `public-accounts` keeps an erased account's name. Whether backups and seeds carry that file was not checked.
- A new public account that is under an import, or whose imported UIDVALIDITYs are then replaced before a repeated import.
- A stopgap beside a peer with 1.3.0 was only read. `account unlock` beside a stopgap exits with 0 and unlocks nothing.
- K292 with a database that has no ids; SH8 and SH10 beyond reading; `twinbox up`, `route` and hosts in the container image; certbot's folder.
