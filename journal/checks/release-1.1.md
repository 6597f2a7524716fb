# The promises, at release 1.1.0

Checked against [the frozen list](PROMISES.md) and [today's promises](../../docs/promises.md) by someone who had written none of the server, with every node as its own process on one machine.
The release's server is that of 256f2f4f.

**No run showed mail lost, doubled or revived beyond the documents' limits, a stale answer, or one UID for two messages.** They found no new bug. The simulator did find one that can lose mail, [K88](../bugs/K88-an-admitted-machine-trusts-an-old-copy.md), whose faults no run here plays.
Three of the frozen promises broke, in ways that were known: a third UID (D9), waits of up to 5.3 s (D16), and links that ended (D25). [Each is below](#what-broke).

Every run is counted, and none had `-busy`. Up to ten shared four to six cores, on a machine with a load of 50 to 125, so **this says little of times on a quiet one**. Data was on a tmpfs, or on ext4 over one.

## Promise by promise
The counts are of the 16 runs of [test/check](../../test/check/README.md) on 256f2f4f, which made 2.8 million requests. `twinlab chaos` checks most of D1 to D18 too.

| promise | | checks | verdict |
| --- | --- | ---: | --- |
| B1, D1 | Accepted mail is kept. | 2,022,622 | held |
| D2 | Bytes come back exactly. | 8,197,757 | held |
| D3 | Nothing bounces, and a full disk recovers. | 283,489 | held |
| B3, D4 | Each delivery is there once. | 7,972,166 | held |
| B4, D5 | Copies are kept, all or none. | 125,313 | held |
| B5, D6 | A UID names one message. | 14,919,905 | held |
| B6, D7 | UIDs only ascend. | 12,417,503 | held |
| D8 | UIDVALIDITY stands. | 2,862,288 | held |
| B11, D9 | A break costs one new UID. | 4,351,437 | **7 messages at a cut, and 248 on copy-only links, had three.** No side showed over two. |
| D10 | Caches become right. | 12,033 | held |
| B7, B13, D11 | A deletion wins, though tombstones are pruned. | 7,247,768 | held |
| B8, D12 | Flags merge. | 9,923,921 | held |
| D13 | Moves stand. | 1,406,093 | held |
| D14 | A linked pair is one server. | 47,234,171 | held |
| B9, D15 | A healthy side takes work. | 2,800,706 | held |
| D16 | No wait is over 3 s. | 2,800,706 | **11 were, of up to 4.7 s.** One flood of `chaos` had 8 breaches, of up to 5.3 s. |
| B2, D17 | The sides converge in 60 s. | 1,404 | held |
| B10, D18 | They are then identical. | 130,824 | held |
| D19 | IMAP's answers agree. | 27,438,446 | held |
| D21 | A refusal changes nothing. | 7,274,904 | held |
| D22 | Folders and subscriptions merge. | 90,351 | held |
| D23 | UIDLs stand. | 1,739,786 | held |
| D24 | Both sides count the same usage. | 5,854 | held |
| D25 | Load ends no link. | 1,225 | **5 links ended:** 4 on leases of 500 ms or less, and 1 in a flap. |
| D26, D27 | Sieve and shared folders; also `undelete` | | held, in `chaos` |
| D29 | Names, owners and passwords | 135,395 | held |
| D30 | Damage is repaired. | 20 | held |
| D31 | Empty and old disks refill, and a drill does no harm. | | held, as the rows above did through those faults |
| D32 | Backups and restores | 375,617 | held |
| D33 | Imports, exports and [upgrades](#upgrades) | 285,239 | held |
| D35, D36 | An operator's chores; status and logs | 95,898 | held |
| D37 to D41 | Security, but for D39's times | 221,067 | held |

**Not checked here:** B12, and the size of the metadata (B13); D20, which has no count of its own; databases (D28); a fleet (D34); full quotas; a rollback under load.
Nor were 1.1.0's new promises: legal holds, the off-site copy, search, shared logins, login rules and domains. [Other pages](README.md) have those, and the scenarios, the bully, the simulator and the dense pair.
[Write-back](../writing-back-lazily.md) is not in the release.

## Every run
*Fast* is `-lease 400ms -pace 10ms -accounts 2`, and *bulk* is `-lease 500ms -accounts 1 -bulk`. `mid-rebuild` and `mid-catch-up` aim at snapshots and batches by time, so we don't know how many hit one.

### test/check on 256f2f4f
| seed | load and faults | rounds | requests | result |
| --- | --- | ---: | ---: | --- |
| 9701 | `all` | 63 | 450,878 | **D9** (3) |
| 9702 | `all` | 61 | 450,520 | **D9** (3), **D16** (3) |
| 9703 | fast; `all` | 110 | 264,804 | **D25** (2) |
| 9704 | bulk; `all` | 99 | 81,817 | **D25** (2) |
| 9705 | fast; `withdraw,flap` | 106 | 274,448 | held |
| 9706 | operator; `all` | 51 | 195,764 | **D16** (8) |
| 9707 | `drill,admit,new-machine,old-disk,restored` | 27 | 148,072 | **D9** (1) |
| 9714 | from 50b7ed17; `upgrade` | 7 | 45,505 | held |
| 9715 | from 50b7ed17; `upgrade,kill-apart,mid-rebuild,mid-catch-up,power` | 19 | 142,426 | held |
| 9716 | from 50b7ed17; `-bulk`; `upgrade,kill-linking,power,old-disk,dying-disk` | 21 | 62,289 | held |
| 9717 | 24 accounts; `mid-rebuild,mid-catch-up` | 38 | 332,862 | held |
| 9718 | `-bulk`; [between two commits](#a-power-cut-between-two-commits-of-a-rebuild) | 13 | 38,486 | held |
| 9719 | [`slow-volumes`](#slow-volumes-behind-a-hot-account) | 17 | 52,793 | held |
| 9720 | each sync delayed by 6 ms, for proposals; power cuts, kills, cuts and lost disks | 30 | 75,530 | held |
| 9721 | the three faults of volumes, `dying-disk,power,mid-rebuild` | 36 | 102,594 | held |
| 9722 | `lossy,packet-flap` | 9 | 81,918 | **D9** (248), **D25** (1) |

### test/check before the last fixes
| seed | commit | load and faults | rounds | requests | result |
| --- | --- | --- | ---: | ---: | --- |
| 9601 | 63cefe7b | `all` | 53 | 285,194 | **D9** (1) |
| 9602 | 63cefe7b | from 50b7ed17; `upgrade,kill-apart,mid-catch-up,power` | 15 | 53,968 | held |
| 9603 | 63cefe7b | operator; default | 13 | 40,456 | held |
| 9604 | 63cefe7b | bulk; `power,mid-rebuild,mid-catch-up,withdraw,old-disk` | 25 | 21,603 | **D16** (3) |
| 9606 | 63cefe7b | `slow-volumes` | 14 | 40,631 | held |
| 9607, 9612 | 63cefe7b | between two commits; the second with `-bulk` | 12, 15 | 64,156, 48,784 | held |
| 9608 | 63cefe7b | fast; `withdraw,flap,kill-linking,dying-disk,empty-disk,old-disk` | 42 | 92,155 | held |
| 9614 | 63cefe7b | as 9722 | 10 | 79,430 | **D9** (814) |
| 9615 | 63cefe7b | as 9721 | 21 | 79,903 | **a false alarm** |
| 9616 | 63cefe7b | as 9707 | 17 | 72,895 | **D9** (1) |
| 9619 | 63cefe7b | from 50b7ed17; 12 accounts; `upgrade,mid-rebuild,mid-catch-up,dying-disk` | 19 | 127,869 | held |
| 9621 | 6246e59f | operator; `mid-catch-up,mid-rebuild,power,restored,old-disk,cut` | 15 | 58,569 | held |
| 9622 | 6246e59f | `shift-volumes,lost-volume` | 28 | 78,924 | held |
| 9623 | 6246e59f | bulk; default | 54 | 51,101 | **D25** (1) |

### twinlab chaos
All had `--timing`. *Flood* is `--faults empty-disk,old-disk,rebuild-crash,power-cut,lose-apart,new-machine,kill --outage 4s --flood 200 --duration 150s`.

| seed | commit | run | faults | longest wait | result |
| --- | --- | --- | ---: | --- | --- |
| 9605 | 63cefe7b | `--faults all --duration 0` | 45 | 2.7 s | held |
| 9620 | 63cefe7b | flood | 23 | 2.9 s | held |
| 9708, 9711 | 256f2f4f | `--faults all --duration 0` | 43, 44 | 2.2 s | held |
| 9709 | 256f2f4f | the same, `--pace 20ms --accounts 12` | 44 | 2.3 s | held |
| 9710 | 256f2f4f | flood | 18 | 5.3 s | **`prompt`** (8) |
| 9710 | 256f2f4f | flood, with the six cores to itself | 24 | 2.4 s | held |

## What broke
- **D9, at a cut.** Each of the nine messages was sent within 0.2 s of a break's start. That is [limit 2](../../docs/limits.md#2-both-sides-serving-while-apart), and [R11](../bugs/R11-three-uids.md).
- **D9, on copy-only links.** Each side numbers the mail for its own clients, and the join gives it a third UID, [as before](after-the-shared-sync.md#the-other-breaches). Only a client that crosses sees all three.
- **D16, beside a starved peer.** Ten commands waited 4.3 to 4.7 s, all in the flooded account, whose backlog that peer had to send. That is limit 4.
- **D16, in a flap.** One APPEND waited 3.3 s, through ten breaks. The checker's relay is a TCP proxy, so that is [L60](../bugs/L60-a-one-way-flap-passed-for-a-stuck-connection.md).
- **D16, in 9604.** Three APPENDs of 450 messages took 3.3 to 3.8 s, each through a fault. Most such APPENDs took 0.3 to 2 s in that run, and a command's own work comes on top of the 3 s. We did not separate the two.
- **`prompt`, in a flood.** The five that the report lists were in flooded accounts, as a peer was stopped, or lost its disk and was rebuilt. Five other runs shared its cores.
  By itself the same seed did two fifths more work, and held. So we put it down to starved servers, which the promise leaves out, though one run of each doesn't prove that.
- **D25, on short leases.** All five were in `slow-join`, whose relay is silent for 260 ms at a time. The two runs whose logs we read had a heartbeat unanswered for a lease. No link ended so at the default lease.
- **D25, in 9722.** A second link ended within one flap, which the record counts as one fault.
- **The false alarm.** The checker emptied a volume that had retired, and `volume accept` rightly found nothing to accept. It now demands that command's success only for a volume that is still configured.
  The start and the checkpoint after it are judged as before. A second reader found that sound.

## What had not been tried
### A power cut between two commits of a rebuild
A run of bodies is [indexed 64 at a time](../short-commits.md). With [a patch](release-1.1-between-commits.patch), that work stops for good between two of those commits, while the rest of the server goes on.
Three times in four it first syncs what it has committed. The checker cuts the power within 0.8 s, up to three times in a rebuild, and reads each side alone afterwards. Pieces of 8 were used too, as most runs here are short.

**All held:** 35 such cuts on 256f2f4f, 12 of them with pieces of 64, and at least 45 on 63cefe7b, with 27.

### Slow volumes behind a hot account
A new message's fact [waits for its body's write](../a-cheaper-delivery.md), for 31 ms at most. We suspected that those waits would add up in one account.
The new fault `slow-volumes` allows the receiving side's volumes 5, 20 or 60 writes a second, and leaves its metadata fast. Its peer takes a flood for one account on four connections.
They don't add up at that load, and the promised p99 of 0.6 s held:

| on the healthy side, ms | p50 | p99 | longest | 63cefe7b: p99 | longest |
| --- | ---: | ---: | ---: | ---: | ---: |
| deliveries to the hot account | 44 | 249 | 353 | 264 | 449 |
| to another | 64 | 250 | 270 | 261 | 265 |
| IMAP in the hot account | 46 | 335 | 887 | 274 | 487 |
| in another | 9 | 191 | 408 | 247 | 678 |

### The last two changes
Both ran on 256f2f4f. Four first runs ended early, on a mistake in our script's login.

- **A kill in `restore account`**, which now works in batches. We killed the command, either side or both, three times each, while 5,700 messages came back. The command failed unless it had restored them all.
  After a second run both sides had each message once, with its flags and date.
- **[K83](../bugs/K83-an-admitted-snapshot-revives-mail.md)'s cure.** A snapshot from ten outages ago had 2,000 messages that were deleted since, and took 300 new ones. After `admit` the 300 were filed once, the 2,000 were in quarantine, and a release brought each once.
  That held through a lost disk in one run, and through three kills in the hand-over in another. In a third a client used the snapshot first: its APPENDs were kept and its deletions dropped, and nothing came back.

## Upgrades
Five runs above upgrade 50b7ed17 under load, one side at a time, each in a flooded partition, so with a backlog on both.

For stored data, the checker filled a pair that ran 101206c, and one that ran 50b7ed17. That release took a backup, took 300 more messages on each side apart, and was killed. We compared what IMAP shows before and after.

| on 256f2f4f | 101206c | 50b7ed17 |
| --- | --- | --- |
| Each data folder, opened alone: folders, subscriptions, UIDVALIDITY, UIDNEXT, UIDs, modseqs, flags, dates and bytes | 1,165 messages, the same | 3,866, the same |
| Then linked: both backlogs once, the agreed UIDs kept, and `verify` | 1,465, right | 4,166, right |
| The backup, with both disks lost: all its mail, under higher UIDVALIDITYs | 865, right | 3,566, right |
| Beside the old release's restore of that backup | the same, UIDs too | the same, UIDs too |

Six runs on 63cefe7b, one of them from 101206c, also kept every message. A seventh ended on a mistake in our script.
While they were being filled, 101206c broke D12 and D14 in one run, and 50b7ed17 D9 in three.

Such a restore numbers a folder's mail in another order. In two runs of one seed some messages differed besides. In the one that we read, six had an INTERNALDATE that was a few seconds earlier, probably that of their first attempt.
50b7ed17 restored that backup in just the same way, and a date is promised only while its UID stands.

## What is promised less than at 101206c
The README's main promise and the five of docs/promises.md stand, but for `undelete`. The limits have grown from four to six, and four smaller ones.

**Decided in this release's plan:**

| promise | is now |
| --- | --- |
| B7, D11, D3, D30 | Deleted mail is kept for 14 days, takes space, and returns on `undelete`. |
| D24 | `+Sent`, `+Drafts` and `+Trash` go to INBOX. |
| D28, D29 | Renaming, restoring, erasing and reusing a name need the peer. |
| D31, D15, B7 | A used spare is refused, and defers mail. After `admit` its deletions and flags are dropped. |
| D33 | 101206c doesn't link. Its late disk's mail waits in quarantine, and an alias's retry may be filed again after the upgrade. An account that is being imported needs the link. |
| D27 | A merge adds no right, and two users' moves make two copies. |
| B5, B6, B7 | After several losses a UID may be used again, a hidden message may return under its old one, and deleted mail may stay. |
| D28, D34 | A `+` address after a hand edit, and an authorization identity through nginx |
| D9 | A STATUS on the other side is enough for a promotion. |
| B11, D9 | A message may be promoted twice: at a cut, at a second cut, or when it was hidden. |
| D14, D16, D9 | On a bad network the sides are apart, and for 10 s after it. A wait there may be 4 s. |
| B9, D15, D25 | A flood beyond the link's rate is deferred. A path that narrows a hundredfold, or a server without CPU, can end the link. |
| D32 | A backup rereads only a sixtieth of the files that it shares. |

**Not decided.** Most are what the fix of an older bug has left. They are written as limits, and not as known issues:

| promise | is now |
| --- | --- |
| B1 | Some clones with the pair's key still pass for a side, and their deletions count. The plan allowed that only for an unused machine, or beside a disk that isn't sound. |
| B7, D11 | `admit` brings back deleted mail from a machine that has been linked elsewhere, or from a running snapshot of memory. |
| B2 | An only copy on a restarted snapshot of memory can wait in quarantine for the operator. |
| B6 | A rolled-back machine's clients may miss mail, and it may serve until `admit`. So may those of a side that is lost after both ran `declare-gone`. |
| D29 | A side that was declared gone gives a name's mail to its former owner. |
| D28 | `smith+jones@` also goes to `smith@` after a new row in a database, until the next listing. |
| D33, D15 | An import keeps UIDs through a lost disk only with `--more`. Its account stays shut even after `declare-gone`. |
| D34 | A side that starts while etcd is away may serve accounts that a restore gave to another pair. Another pair's false claim can defer mail. |
| D14 | A pause that no clock counts may show stale mail for 2 s. The decided rule implies that. |
| B13 | Mail that is deleted in a rebuild, or after `resume`, can leave a small record for good. |
| D29, D30 | Erased mail can stay on the disk for a week. Collection's budget was decided, but not that. |

The nine [known issues](../../docs/known-issues.md) are exactly the tests that are expected to fail. **K88 can lose mail, and so breaks B1.** The other eight break D16 or B2.
K88 and S93 are new in this release. W1 and R7 now admit longer waits than 50b7ed17's README did.

## The changed tests
We read every test and checker that lost lines between 03097b4c and 256f2f4f, but for [those already judged](steady-tests.md). These verdicts are by reading alone.

| test or checker | verdict |
| --- | --- |
| The simulator's excuse for K80 | **Looser, and sound.** It allows only a message's old UID, and only if an admitted side had moved or deleted it unheard. It excuses no loss. |
| For K81 | **Looser, and sound.** It allows a tombstone to stay, and only that of a rescued copy whose original's deletion was still in the log at a loss. |
| For K82 | **Looser, and within limit 1.** It does excuse a loss. But only one side may have acknowledged the message, after the backup that its disk went back to, and the peer must lack it. |
| For K84 | No judge changed. The simulator can no longer collect a waiting proposal's body, so it doesn't try the server's own look for that. |
| Its driver, for K83 | Stricter. Two seeds must now pass, and the quarantine is discarded, so an only copy there counts as lost. |
| Its outbox, rehearsal, marks and frames | As strict, and cheaper. |
| Its mutations | Stricter, as a catching seed must pass unedited. **Two rows are now caught only by a test of their own**, and by no seed. |
| The dense pair's clients | **Looser, and sound.** One failure of a session whose server was killed is excused, and never a wrong message. |
| `TestAnEncryptedBackup` | As strict. It waits for a catch-up, without which the command is documented to refuse. |
| The upgrade tests | As strict. All five parts run from 50b7ed17. `TestAnUpgradeFromTheLastRelease` upgrades 1.1.0 to itself until the server next changes. |
| `TestSidesAgreeOnALinksKind...`, the clone's drill, `justSynced`, the import's advice | Stricter, or with a case more. |
| `doveconf`'s | As strict. `quota_rule2` is now carried, and its value is checked. |
| Helpers of the tests of accounts, the roster, certificates, HAProxy and Postfix; the benchmarks' rebuild, proof and fleet | As strict. No assertion changed. |
