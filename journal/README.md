# Journal

Each entry is one subject: the problem, what was tried, the numbers, and what we guessed wrong. A page that is marked as superseded still has its reasons and figures, but not all of its design is in use.
The logs of test runs and reviews are in [checks/](checks/README.md), and each bug has a page in [bugs/](bugs/README.md).
Where a page says L1 to L12, it means the first design's limits, and not [today's](../docs/promises.md#the-limits).

## Start here
| entry | |
| --- | --- |
| [The main job](main-job.md) | What Twinbox is for, the number that measures it, and the target. |
| [Numbering](numbering.md) | Facts first and numbers by agreement, and five simpler ideas that fail. **Partly superseded by** [The second design](second-design.md). |
| [The second design](second-design.md) | Why the first gave way, what was weighed, what the simulator found, and what it cost. |
| [Where the main job stands](where-the-main-job-stands.md) | Batches, the watermark and snapshots on a quiet machine, and the distance left. |
| [Where the time goes](where-the-time-goes.md) | The main job at full size beside its limit, phase by phase. |

## Catching up
| entry | |
| --- | --- |
| [Catching up](catch-up.md) | The main number: reading in disk order, and the goroutine that was in the way. **Partly superseded by** [The second design](second-design.md). |
| [From a minute to half of one](sweep.md) | The disk's queue, and the scattered reads that stood in it. **Partly superseded by** [The second design](second-design.md). |
| [Giving way at the disk](giving-way.md) | Quick acks during a catch-up, without a shorter queue. |
| [Numbering a long log](verdicts-in-parts.md) | The largest account, without holding up its deliveries. **Partly superseded by** [The second design](second-design.md). |
| [No step as large as an account](large-accounts.md) | Verdicts and rebuilds in slices, and why half a verdict is a sound view. |
| [What old mail cost a catch-up](old-mail.md) | A long log at the start, and cold blocks on the side that was down. |
| [Waits behind a backlog](waits.md) | A reader that missed acknowledged mail, and what stood in front of small accounts. **Partly superseded by** [The second design](second-design.md). |
| [Catching up beside a plain copy](as-fast-as-a-copy.md) | What a catch-up costs beyond its bytes, and what did and did not help. |
| [Joining in batches](joining-in-batches.md) | What neighbouring accounts share in a catch-up, why there is no second protocol, and trials that gained nothing. |
| [A backlog is read once](a-backlog-is-read-once.md) | Fewer lookups and less garbage in a working day's catch-up, and why no rows are written blind. |
| [The line for joins](the-line-for-joins.md) | Why a crowd on the returning side waited ten seconds, and now goes in order. |
| [Workers follow the acks](workers-follow-the-acks.md) | A catch-up does less at once while deliveries are late, what that gains and costs, and where its CPU goes. |
| [Joins first](joins-first.md) | Work that no client waits for, why more workers don't help, and a rebuild's empty searches. |
| [One election for a whole side](one-election.md) | A roll of each queue, polls that need no join, and a join in one round trip; the model, and what gained nothing. |
| [A watermark for a backlog's bodies](watermark.md) | One number in place of crossing off, and why the receiver trusts no range of bytes. |
| [Clients that wait cost nothing](waiting-clients.md) | The working day, the stall that it showed, and split locks that gained nothing. |
| [What a change costs](cost-of-a-change.md) | Far fewer keys for a backlog saved next to no CPU. A wider window made it a tenth quicker. |
| [Lines as they were](lines-as-they-were.md) | One rule for a backlog that crosses in part, and a first attempt that lost mail. |
| [Reading through](reading-through.md) | Listing and reading mail that is still on the peer, beside a backlog and a huge message. |
| [Body transfer](body-transfer.md) | A full link with a short queue, and each body sent once. |

## Rebuilding a disk
| entry | |
| --- | --- |
| [Old disks](old-disks.md) | A server that comes back empty or out of date, and when a tombstone may go. **Partly superseded by** [Tombstones for a time](tombstones-for-a-time.md). |
| [Empty and replaced](empty-and-replaced.md) | Unmounted disks, a replaced machine that boots again, and a rebuild that renumbers nothing. |
| [Seeds](seeds.md) | Copying before joining: why it uses the link's port, who checks the bytes, and what seating keeps. |
| [Measuring a rebuild](measuring-a-rebuild.md) | The rebuild of an aged store as a row of `bench old`, and what it doesn't measure yet. |
| [Rebuilding from a snapshot](snapshots.md) | Why it is gathered in memory and installed in one step, pinning by a count, tables instead of the log, and each one's gain. |
| [Shelves](shelves.md) | Why a rebuild rewrote its metadata seven times, and the fresh keys that bring that to two. |
| [Streaming a rebuild's bodies](streaming-a-rebuild.md) | What each small body cost the two indexes, and going on after a crash. |
| [Keeping the stream full](keeping-the-stream-full.md) | Where the bodies waited, huge pages, a queue that follows the disk, and a restored backup. |
| [What clients wait behind in a rebuild](short-commits.md) | Traces of slow acks and opens, short commits, and the CPU at four million messages. |

## What a delivery costs
| entry | |
| --- | --- |
| [What a delivery waits for](acknowledging.md) | The price of both sides' syncs, and of sending a body late. **Partly superseded by** [The second design](second-design.md). |
| [The CPU of a delivery](delivery-cpu.md) | Cache misses, needless lookups and growing stacks, and what gained nothing. |
| [Steady load](steady-load.md) | Three syncs in a row, a profile with no peak, and the targets that we missed. |
| [Fewer syncs in a row](proposals.md) | What a delivery and a STORE wait for, sending them before our own sync, and why only on a slow disk. |
| [A cheaper delivery](a-cheaper-delivery.md) | The time line of a delivery on 64 connections, a padded log, fewer wake-ups, and what is left. |
| [A second copy in memory](a-second-copy-in-memory.md) | A peer whose disk lags still gets each delivery, and files it if the link ends. |
| [Agreed, but with the wrong disk](agreed-with-the-wrong-disk.md) | What the merge must not forget while a lost disk's stream is unread. |
| [Slips](slips.md) | A delivery is answered once the peer has stored its lines beside the body, merged or not. They replace proposals. |
| [The ring](the-ring.md) | One write and one sync hold new bodies and their commits. Segments and Pebble's log are written behind it. |
| [The ring's parity](the-rings-parity.md) | A damaged last frame is made whole, or told from a torn one, with no second sync. |
| [A body shares its record's sync](sharing-a-sync.md) | Both files are synced side by side, and a start drops the log from the first torn body. |
| [Writing Pebble back lazily](writing-back-lazily.md) | Tried again after batches: no profile shows a gain. Fewer lookups instead. |
| [Pebble options](pebble-options.md) | Later compactions, other sizes and a guided build gain nothing. |
| [What a new body writes](new-bodies.md) | No suspects for new bodies, filters that outgrow the cache, and the indexes that we didn't build. |
| [Metadata beyond memory](metadata-beyond-memory.md) | Filters of only the keys that are often missed, and reading accounts side by side. |

## The link, leases and slow peers
| entry | |
| --- | --- |
| [The link](link.md) | The transport between the sides, and how soon it comes back. |
| [Tagged fields](tagged-fields.md) | Protobuf on the link and the disk, and a version that the sides negotiate. |
| [Leases](leases.md) | Bounding a client's wait, whatever is wrong with the peer. **Partly superseded by** [The second design](second-design.md). |
| [Deliveries wait for no lease](deliveries-wait-for-no-lease.md) | Keeping the lease through a reset, telling a silent peer from a slow one, and what filing really depends on. |
| [Who uses an account](who-uses-an-account.md) | Users who keep to one side don't wait for its peer, and a model of what that does to promotions. |
| [Three clocks](three-clocks.md) | A lease that is held ends by any clock, at 155 ns a check. |
| [Two silences](two-silences.md) | One limit for two stalls in a row, against a shorter lease. |
| [Listening after a pause](listening-after-a-pause.md) | Why an old silence proves nothing, and how a starved side still serves. |
| [A slow disk](slow-disk.md) | A link that carries mail but no numbers, and five tries at telling when. **Superseded by** [The second design](second-design.md). |
| [Two stale looks](stale-look.md) | The moment before the link comes up, and a commit that waits for the disk after all. |
| [A planned restart](planned-restart.md) | Three reasons why the side that had stayed up kept its clients waiting. **Partly superseded by** [The second design](second-design.md). |
| [One window for all backlog](one-window.md) | Facts filled a narrow link's queue; why the kernel's pacing was not enough. |
| [Waits on a narrow link](narrow-waits.md) | Eight things that stood in front of clients at 256 KiB/s, and why each account has its own dictionary. |
| [Slow links](slow-links.md) | Who goes first when the link is the limit: live mail, opened mailboxes, then the sweep. **Partly superseded by** [The second design](second-design.md). |
| [Links on a starved machine](starved-links.md) | Why recovering pairs dropped their new link, and six cures. |
| [Copy-only links](copy-only-links.md) | On a bad network the sides serve alone and copy logs and bodies; how it is told from a narrow one. |
| [Connections that the network has stopped](stuck-connections.md) | TCP's own timeouts end the link; the next one's connections prove themselves, and any stands in for another. |

## Merging: UIDs, deletions and retries
| entry | |
| --- | --- |
| [Three UIDs](three-uids.md) | Mail that both sides numbered before the join, and the one case that can't be helped. |
| [When changes cross](crossing-changes.md) | Moved mail against a deletion, two "New Folder"s, and the end of the retry window. |
| [One rule for moves](one-rule-for-moves.md) | Whether a move or a rename outlives a deletion, however the facts arrive; the check that they end alike. |
| [Moves that cross](crossed-moves.md) | A move beside a deletion, a spare, or a rival move; numbering the meetings. |
| [Tombstones for a time](tombstones-for-a-time.md) | Remembering deletions for 30 days, what that costs, and what a rebuild pins. |
| [Informed deliveries](informed-deliveries.md) | What a delivery may decide on a side that is behind. |
| [One delivery, one identity](one-delivery-one-identity.md) | Knowing a retry of mail that was filed, restored or released. |
| [Repeats in doubt](repeats-in-doubt.md) | The pair's time, quarantine when only the dates tell, and one identity for an only copy. |
| [A copy for each folder](a-copy-for-each-folder.md) | How a delivery's copies are named, so that aliases and differing scripts lose none. |
| [What follows a message to another account](mail-between-accounts.md) | Flags as forwards, a UIDL for each account, and an index made on demand. |

## Lost machines, spares and the stand-in
| entry | |
| --- | --- |
| [The stand-in inside a side](stand-in.md) | How an answer gets there, why the folder is only a fallback, and a read that cost half the rate. |
| [The stand-in's storage and service](stand-in-service.md) | The folder, the sealing and the service on a third machine. |
| [The stand-in's rules](stand-in-rules.md) | A lodgment is not a whole log; a strict judge, and what it found. |
| [One guard for changes that lie unread](unread-changes.md) | What waits after a lost disk, for how long, and how a caller is made to ask. |
| [What a stream must bring](all-of-a-stream.md) | Deleted mail, account commands, a doubted stream's changes, and a full stand-in's refusal. |
| [Spares](spares.md) | Who may take a side's place, what an admitted machine hands over, and who obeys whom. |
| [Harmless verdicts](harmless-verdicts.md) | A snapshot can't always be told from its machine, so no verdict destroys mail. |
| [Admitting a machine's changes](admitting-changes.md) | Why `admit` refuses until it is told to keep or drop them. |
| [How far to jump](how-far-to-jump.md) | Two jumps from the same UIDs must not land in one place. **Partly superseded by** [Small jumps](small-jumps.md). |
| [Small jumps](small-jumps.md) | A limit for each folder, so that a loss leaves a gap that clients can bear; the registrar; what is weaker for it. |
| [Signs of a rollback](signs-of-a-rollback.md) | What a start can tell of a restored machine, and why a burst before a snapshot's return stays out of reach. |
| [The registrar](the-registrar.md) | Why a survivor can't vouch for itself, how a restore is told, and the command that leaves no step to forget. |
| [Closing old gaps](closing-old-gaps.md) | `twinbox renumber`, and a count for status that reads no entry. |
| [Retirement](retirement.md) | How a side changes its machine with no jump, and when the old one may be wiped. |
| [A loss is never OK](a-loss-is-never-ok.md) | What the witness must know for a lost disk to alarm, and only then. |

## Storage and damage
| entry | |
| --- | --- |
| [Body storage](body-storage.md) | Where bodies live on disk. |
| [Body compression](body-compression.md) | One encoding for the disk and the link, and what it costs. |
| [An old store](old-store.md) | Twenty million messages: collection that costs what changed, and a cache that took four times its size. |
| [The upkeep of a large store](upkeep-of-a-large-store.md) | An idle server, the pace of the scrub, `verify`, the reserve, and a budget for collection. |
| [Volumes](volumes.md) | No location names a volume. Labels tell the right disk from a bare mount point or an older copy. |
| [A volume may die](a-volume-may-die.md) | A missing one is away, and then dead. Its segments' lines are the list of what to fetch, and the peer chooses the order. |
| [Away is not gone](away-is-not-gone.md) | No volume dies while the peer lacks one too. |
| [A rebuild in slices](a-rebuild-in-slices.md) | An old disk doubts its messages while it is still stale, and one reminder stands for the tombstones of a long log. |
| [Hot and cold volumes](hot-and-cold.md) | A file's time is its age. Mail goes down in waves, account by account, and never comes back. |
| [Slow disks](slow-disks.md) | A modelled spinning disk, and the scheduler that keeps its head in one place. |
| [A full disk](full-disk.md) | Keeping a reserve that another program can't take, and cutting torn tails. |
| [Rationing the reserve](rationing-the-reserve.md) | What a full side refuses, so that it can still delete and link. |
| [The outbox in pages](the-outbox-in-pages.md) | Copying a long backlog at a start, in level memory. |
| [Lost bodies](lost-bodies.md) | Loss that is known, kept and named, and backups that say what they lack. |
| [Damaged metadata](damaged-metadata.md) | A second copy of unconfirmed changes, and the damage that Pebble opens without complaint. |

## Deleted and erased mail
| entry | |
| --- | --- |
| [Keeping deleted mail](deleted-mail.md) | A bin that no rule reads, how it gives way, what returns, and the legal hold. |
| [Putting mail back](putting-mail-back.md) | One rule about a folder's readers for four commands, and taking back just one restore. |
| [Deleted mail on both disks](deleted-mail-on-both-disks.md) | And purged mail on neither. |
| [The tail of a catch-up](the-tail-of-a-catch-up.md) | Deleted mail, last logins and hand-overs, with no round trip for each account. |
| [Deleted bodies cross with their neighbours](deleted-bodies-cross-with-their-neighbours.md) | Why a working day was safe long after it was current, and what a fast link now sends along. |
| [Joins that resume](joins-that-resume.md) | A new link only names the bytes that crossed on the last. |
| [The bin's records cross with their deletions](bin-records-cross-with-deletions.md) | A catch-up with almost no tail, and the bugs of a record that has no body yet. |
| [What a script discards](discarded-mail.md) | Keeping it as deleted mail, and the periods of `duplicate`. |
| [One guard before destruction](one-guard-before-destruction.md) | Where a legal hold is asked about. |
| [Erasing in bounded memory](erasing-in-bounded-memory.md) | Erasing an account of any size. |
| [What an erasure left](erasure-remains.md) | Snapshots and Pebble's manifest, with no change of keys. |

## IMAP, LMTP, Sieve and search
| entry | |
| --- | --- |
| [IMAP](imap.md) | One steady numbering for a session, at a cost that follows what changed. |
| [A header of every message](long-fetch.md) | Long FETCHes and SEARCHes, prepared side by side with bounded memory. |
| [Large and pipelined changes](large-changes.md) | Sharing waits, reading each record once, and why 50,000 took over a second. |
| [Flags in pages](flags-in-pages.md) | One line for a large STORE, pages that lie over the records, and what is left of COPY, MOVE and EXPUNGE. |
| [A large COPY](large-copy.md) | All or nothing in many steps, and why nothing is undone. |
| [Receipts](receipts.md) | When a client has got its mail, and a delayed acknowledgement that cost 45 ms. |
| [Summaries and sorting](summaries.md) | What is kept of each message, a folder of 50,000 beside Dovecot, and UIDLs. |
| [Making summaries ahead](summaries-ahead.md) | The first listing after a failover, cold: 650 MiB read, and now 2.7. |
| [The search index](search-index.md) | Words against trigrams, ours against bleve and Xapian, and why no file of it needs a sync. |
| [Shared folders](shared-folders.md) | Rights in which a revocation wins, a MOVE between accounts, and sharing in a fleet. |
| [MIME](mime.md) | Our own parser, measured against a library's. |
| [Charsets](charsets.md) | Which table of labels, ISO-2022, and the wave dash. |
| [LMTP](lmtp.md) | Our own server, measured against a library's. |
| [Postfix's questions](postfix.md) | Senders' passwords and full accounts, and how to make Postfix say "try again". |
| [Sieve](sieve.md) | Scripts as facts, filing a retry once, and a queue that is on both disks. |
| [What a sender costs](what-a-sender-costs.md) | A script's limits, between a sender who would void it and honest mail that would bounce. |

## Crowds and fairness
| entry | |
| --- | --- |
| [Fair shares](fair-shares.md) | Keeping one user, or one guesser, from taking the machine. |
| [Finishing fair shares](finishing-fair-shares.md) | Argon2's memory, storms of connections, the records of deleted folders, and a clerk for moves. |
| [A crowd at the cores](a-crowd-at-the-cores.md) | A queue that was quadratic, stalls that made thousands busy, clocks without every lock, and how many sessions fit. |
| [A crowd waits at the door](the-door.md) | Why 19,000 clients never logged in, and who is let in to TLS and login now. |
| [Hashing on more cores](hashing-on-more-cores.md) | Seven eighths of the cores, but only for passwords that prove right. |
| [A budget for open files](open-files.md) | How 19,000 sessions fit in 20,000 files, and what is kept for the store. |
| [The rush](the-rush.md) | What a returning client costs, and why a crowd's first commands give way to deliveries. |
| [Sharing proofs](sharing-proofs.md) | A login that one side has checked costs the other no hash. |
| [One budget for memory](one-budget-for-memory.md) | Fitting a server into a small container. |
| [A gradual stop](a-gradual-stop.md) | Clients leave over 6 s, a start links before it listens, and the sides share TLS ticket keys. |

## Accounts
| entry | |
| --- | --- |
| [Accounts](accounts.md) | A passwd file that may be rewritten while we read it. |
| [Account keys](account-keys.md) | A reused name, two files that differ, and mail that must stay erased. |
| [Account commands while apart](account-commands-apart.md) | Which commands need the peer, and why most merge rules still can't go. |
| [Account commands, once](account-commands-once.md) | One interface over a pair's files and etcd, and where the two differ. |
| [The accounts' gate](accounts-gate.md) | A side hears the news of a name before it acts on it, and what that costs. |
| [Accounts in a database](databases.md) | Copying SQL or LDAP, so that its outages and its mistakes cost no mail. |
| [Whose account a row is](rows-made-again.md) | Rows that are made again, LDAP entries with several names, and referrals. |
| [An address with a `+`](plus-addresses.md) | Whose it is while the database is silent: what it has denied before, and what names a folder. |
| [Login rules](login-rules.md) | Why each switch, lock and app password has its own date, why app passwords take only quick hashes, and why last logins are not in the store. |
| [How "no limit" is stored](unlimited-quota.md) | Dovecot's quota of 0, beside a release that reads 0 as the default. |
| [Domains](domains.md) | A sum in memory for a domain's quota, and a warning that both sides write alike. |

## Fleets
| entry | |
| --- | --- |
| [The fleet](fleet.md) | A directory that is never on the mail path, and 600 pairs on 60 machines. |
| [The healer](healer.md) | A pure function from hosts' reports to orders: leases for silence, placement, declaring a side gone, and a simulated year. |
| [One record for each pair](pair-record.md) | Which machines are a pair: the survivor seats a newcomer by compare-and-swap, and what a healer will need. |
| [Healing, measured and checked](healing-measured.md) | Hosts in namespaces, a ledger and a plain copy; where a healing's time goes, and what stories and storms found. |
| [The agent of a host](agent.md) | Steps that survive a kill, the two runners, where a healing's fixed seconds went, and twenty sides on a host. |
| [Last copies](last-copies.md) | How a former machine with an old key, a forgotten stand-in, and the folder of a dead disk reach their pair. |
| [Hosts that are ill](ill-hosts.md) | One rule for who may be taken away, what a lease says, and the drafts that the checks refused. |
| [Settings on trial](settings-on-trial.md) | Why an agent tries them as the side's own user, and what it keeps if they fail. |
| [Keys and roles of a fleet of hosts](hosts-keys.md) | Joining with a token, handing a pair's key to its next host, and what each thief gets. |
| [Moves](moves.md) | Taking an account to another pair while its mail flows. |
| [Moving stored records](moving-stored-records.md) | `account move` uses the link's runs. |
| [Which side gets the clients](preferring-a-side.md) | The router and `/readyz` with a side that is behind or slow, without flapping. |
| [Where the mail is](where-the-mail-is.md) | When the directory is wrong: a joining pair says what it has, and a claimed account is refused. |
| [What the directory knows](what-the-directory-knows.md) | Only fresh knowledge may bounce mail. |
| [A silent member](a-silent-member.md) | One member of etcd that doesn't answer, or answers from the past. |
| [A crowd at the directory](a-crowd-at-the-directory.md) | 1,200 servers that kept etcd overloaded, as each slow answer made them read again. |
| [One front door](the-front-door.md) | The router as an IMAP and POP3 proxy, beside nginx; and keeping a domain on one pair. |
| [Leaving a router](leaving-a-router.md) | Ending a session between commands that the router can't see, and where it counts guesses. |
| [Senders' passwords in a fleet](senders-in-a-fleet.md) | The router passes a login to the pair's own SASL port; two wrong guesses about HAProxy. |

## Imports and backups
| entry | |
| --- | --- |
| [Import and backup](import-and-backup.md) | Where an import keeps its state, and why a backup copies files. |
| [Accounts that are being imported](importing-accounts.md) | Shown by no side alone, so spared the jump; six ways to end that; batches that cross whole. |
| [Odd sources](odd-sources.md) | Importing from servers that stray from the grammar, unreadable messages, and scripts' folder names. |
| [Backups that cost what is new](backups-that-cost-what-is-new.md) | Records are checked as they stream, old files in turn, and a run resumes. `verify` of tiny mail is bound by zstd. |
| [The off-site copy](off-site-copy.md) | A tap on Pebble's log, and bodies by their ids. Why it is not a backup in a loop. |
| [Choosing a point](choosing-a-point.md) | Which side's off-site copy a restore may use. |

## Running it
| entry | |
| --- | --- |
| [Status](status.md) | Seeing both sides, figures that can be believed, and the console. |
| [A status that says what it doesn't know](honest-status.md) | The console's false displays, the warning at 80%, and reserving blocks on Btrfs. |
| [What the level of status is for](what-a-level-is-for.md) | Notes, the routers' path, and an etcd that refuses writes. |
| [The admin port](admin-trust.md) | TLS from the pair's key, credentials for each pair, and rotating the key. |
| [The mail log](mail-log.md) | Saying who deleted what, without making mail wait for a log. |
| [Daily work](daily-work.md) | Commands on mail, expunging by the clock, and the Junk hook. |
| [Packages, reloads and upgrades](releasing.md) | What a release holds, what SIGHUP applies, and moving in from before 1.0. |

## The code, its tests and its manual
| entry | |
| --- | --- |
| [The simulator](simulator.md) | The rules under seeded faults, and the bugs that it found. |
| [The history checker](history-checker.md) | Holding what clients saw to the promises. **Partly superseded by** [The second design](second-design.md). |
| [One step](one-step.md) | The server and the simulator carry out the same `Ready`. Where they had drifted, and what outsiders may do with an account. |
| [The seams of storage](storage-seams.md) | Pebble behind `meta`, syncs behind `Journal`, and the cuts that were left. |
| [The seams of the replica](seams-of-the-replica.md) | Workers behind an `Engine`, safety as a sum of debts, and why deliveries stayed. |
| [Sorting the packages and the tests](sorting-the-tests.md) | Stories in nine packages by subject: under the race detector the longest takes 238 s of 860. Why `auth` stays whole. |
| [Cures that cost more](cures-that-cost-more.md) | Five attempts that were worse than their bugs. |
| [The benchmark's clock](benchmark-clock.md) | Telling from outside when a pair has caught up. |
| [Cyrus as a second rival](cyrus-as-a-rival.md) | Running it beside Dovecot, and first figures. |
| [A shorter manual](the-manual.md) | What an administrator's manual keeps, and where the rest went. |

## Figures of earlier builds
| entry | |
| --- | --- |
| [Where we started](baseline.md) | The baseline commit, and its figures. |
| [The first design's figures](first-design-catch-up.md) | Its catch-ups and steady load, beside the baseline and Dovecot. **Superseded by** [The second design's figures](earlier-runs.md). |
| [Catching up on two machines](two-machines.md) | The first design over 1 Gbit/s, at 1.5 and 80 ms, and a formula for the time. |
| [The second design's figures](earlier-runs.md) | Its catch-ups, steady load, large commands and fleet, beside the first design and Dovecot. **Superseded by** [The figures as of 1.2.0](figures-of-1.2.md). |
| [What the fixes cost](cost-of-the-fixes.md) | Steady load and a catch-up, before and after the review's bugs were fixed. |
| [What the fixes since 1.0.0 cost](cost-of-the-known-bugs.md) | The catch-up and steady load beside 50b7ed17. |
| [The figures as of 1.2.0](figures-of-1.2.md) | Each with its commit, and beside the release before. |
