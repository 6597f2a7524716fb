# The second design, checked from outside

Somebody who wrote none of the code listed the promises, recorded what clients sent and got back while servers failed under load, and held
the record to each. The machines had four cores each. Their traffic went through tunnels and their processors may differ by a factor of two,
so rows can't be compared closely. Every run that was made is counted here. The first runs were on 97ef0b7, and those marked * on 1a90251.

**No run lost or doubled a delivery, changed its bytes, or gave one UID to two messages, but for [the very last](#mail-that-went-missing).** [Six other faults](#findings) were found, and [two of them are mended](#the-check-of-the-fixes).

## The promises, and what checked each
| promise | checked by |
| --- | --- |
| An acknowledged delivery is never lost, and is on both sides within 60 s. | `kept`, `bytes`, `no-bounce` and `converges` in every record, with bodies read while the link is cut |
| Each message is there once, and copies that users made are kept. | `once`, `copies` |
| A UID never names another message, and new ones lie above all that were shown. | `same-message`, `ascending`, `validity` |
| A deletion wins, but takes only what its side has seen. Flags merge one by one. | `deleted`, `moves`, `flags` |
| Both sides work while apart, and are identical afterwards. | `available`, `identical`, `caches` |
| A side that is not alone shows all that either has acknowledged. | `visible`, and the scenarios' `stale` |
| Only going alone, or a lost disk, costs a new UID, and at most one. | `renumbering` |
| No client, backlog, large message or slow disk ends a link. No wait on a healthy side passes 3 s. | `links_ended`, `prompt` |
| What the record lacks or may excuse. | [A separate client](#a-separate-client) |

The promises about a fleet, moves, imports, backups, TLS, Sieve and POP3 were not checked here.

## The scenarios, on two machines
Each server had its own machine, with real TCP between them. `twinlab scenario ... --imap ... --lmtp ... --admin ...` ran beside b, and a script there
answered [its requests](../../cmd/twinlab/README.md#a-peer-that-is-behind-slow-or-silent). The data of b was on ext4 on a loop device, slowed or hung by a cgroup; a power cut shut
that file system down unflushed. `tc` dropped or narrowed the peer port's packets alone, both ways, with `tbf` and a queue of 0.1 s or 256 KiB, whichever is more.
The script could not reach the other machine's server, so `silence` and `restart` ran twice, once beside each side, and each skipped the other's crashes, freezes and disks.

| scenario | figures | result |
| --- | --- | --- |
| `backlog --mbit 1000`, outage; partition | open p99 170; 392 ms | held |
| `backlog --mbit 100`, outage; partition; partition on two cores* | 338; 404; 474 ms | held |
| `backlog --mbit 10`, outage; partition | 2,927; 2,395 ms | **missed**: the limit is 1 s |
| `backlog --mbit 2` | 9,785 ms; no link ended | **missed** |
| `slow-disk --iops 20`: running, returning, partition, power cuts | ack p99 24-41 ms, IMAP p99 6-291 ms, 197 deliveries a second or more | held |
| `slow-disk --iops 100`: returning, partition, power cuts | 17-60 ms, 12-294 ms, 197 | held |
| `slow-disk --iops 400`: running | 184 ms, 92 ms, 195 | held |
| `size --of message`, also at 2 Mbit/s; `--of store`; each on two cores* | no link ended, nothing renumbered | held |
| `size --of views` | one link ended, 626 messages of other accounts renumbered, waits of 7.3 s | **broken** |
| `size --of rebuild`* | no link ended; the owner waited 8.2 s on the sound side | **missed**: the limit is 3 s |
| `silence`, beside b; beside a | longest wait 2,162; 2,193 ms | held |
| `restart`, beside b; beside a | nothing renumbered, stale or refused | held |
| `mbsync` | 1,010 messages of 1,010; it held 228 while apart | held |

No `backlog` or `slow-disk` run had a stale look, a refusal or an ended link. `list-status` was not run.

## Faults of whole machines
A third machine ran `twinlab drive --seed 90 --accounts 12 --pace 50ms --flood 100 --duration 215s --admin ...`. Meanwhile each server's machine lost power
with its unsynced writes, and was paused for 5 s. The network was cut both ways, and each way alone, for 6 s. Then a lost power during a cut, and b
during 55 s at 40 disk operations a second. `twinlab check --timing --skew 200ms` found **no violation in 209,743 events**. The longest wait was 2.2 s.

## Chaos, each run on an idle machine
    twinlab chaos --faults all --timing --duration 3m --seed N

| with | seeds | broken |
| --- | --- | --- |
| nothing more | 1-3, 101-103 | `deleted` once each in 2 and 101; `copies` once in 1 |
| `--pace 20ms --accounts 12` | 201-203 | nothing |
| nothing more* | 1001-1003, 2001-2003, 2101-2103 | `copies` once in 2101 |
| `--pace 20ms --accounts 12`* | 1201-1203, 2201-2203 | nothing |
| `--flood 400` | 301-303 | only `prompt`: 54, 4 and 34 waits, of up to 10.2 s |
| `--flood 400 --outage 6s` | 401-403 | only `prompt`: 3, 5 and 10 waits, of up to 5.9 s |

A seed fixes the faults and the clients' choices but not the timing, so a race may not come again.

## A separate client
It has only Python's imaplib and smtplib, mbsync and the `twinbox` command, and shares no code with the lab. Of its first 22 cases*, 21 held, and the other is finding 1:

- **Numbers.** Mail that alternates between the sides gets UIDs 1 to 30. 2,500 deliveries get three ranges, 1:1024, 2049:3072 and 4097:4548. imaplib copies 90,000 messages on either side in 3 s.
- **Bodies that are still crossing.** mbsync, syncing both ways through three cuts, ends with all 401. Expunging or deleting a folder spares the mail that its side hides.
  Once status says that all is on both disks, either can go. If the only disk goes earlier, status names the loss, the rest is served, and retries mend it.
- **Damage.** A message that neither disk can read aborts no `FETCH 1:*` or SEARCH (on 97ef0b7 it dropped the connection once). 2,000 messages taken alone survive a flipped bit
  in a table. Deleted segment files are mended before status says OK.
- **Slips.** Two empty data folders defer mail and show nothing. A name's new owner inherits nothing, even from an old disk. A name in one file gets no 5xx.
  Three disks replaced beside a clear witness renumber nothing, nor does a new machine after `declare-gone`.
- **Merging.** Mail moved out of Junk, or out of a deleted folder, is rescued without `\Deleted`, and a retry doesn't double it. Two new folders stay two. A repeat after the retry window is new mail.
- **What the record lacks.** With either side frozen for up to 0.9 s at a time, each of 400 conditional STOREs has one winner among six sessions, and STATUS and SEARCH on the other side see each of 2,715 APPENDs at once.
- **No excuses.** Through 19 cuts, kills and freezes, with 3,122 deliveries and 1,145 deletions, neither server lowers UIDNEXT or shows a new UID below it.

One case was wrong at first. It wanted every UID that a side lists after a cut to be readable, where the design withdraws a UID when its body is asked for. It now wants each to be served or gone.

## Findings
1. **A session's UID does not follow a rescue**, as it follows a promotion. Apart, expunge a message in Junk on b, move it to INBOX on a, and select INBOX there. After the sides meet,
   that session's UID EXPUNGE, UID COPY and UID MOVE answer OK and do nothing, while the message stands under a new UID. This is what broke `deleted`.
2. **One huge account can end the link.** While b stored the account of `size --of views` on a disk with no cap, it took that disk for hung, for some 20 s. Both sides served, and other accounts' mail was renumbered.
   Side a reached 7.6 GB of memory.
3. **A follower's UID COPY can say OK and copy nothing**, with no expunge reported, if another session is moving the message or deleting its folder just then. This is what broke `copies`.
   A 23rd case, which races a COPY against a MOVE in a busy account, lost 20 and 16 copies of 120.
4. **On a narrow link, a large account's facts hold up the others.** In the run that we read, every wait of over 0.7 s fell in the first 6 s, until the pair was current. On the lab's own link the same scenario passes
   (814 and 638 ms*). With 1,500-byte packets and a queue of 256 or 64 KiB it gave 2,380 and 1,825 ms after an outage, and 1,372 and 903 ms after a partition; with a queue of 2 MB, 2,830 and 5,295 ms.*
5. **A large account's owner waits over 3 s on the sound side** while the peer is rebuilt or restored. That, and a narrow link during a catch-up, are most of the floods' `prompt` in the two runs that we read.
6. **One partition can give a message three UIDs** (on bd1221a, `slow-disk --iops 20 --when partition`: two messages, in one run of three). Apart, b showed it as 1025. Just after the link was back,
   a, which was still alone and had waited its second for the join, numbered it 19. The join made it 2050. Each side showed two UIDs, but a roaming client sees three.

## The check of the fixes
On 09ccd0d, before any fix, the scenarios without a * were played again with the same seeds, and the same rows held and missed. Chaos seeds 1, 2, 101, 102 and 302 found nothing, and 301 broke `prompt` 35 times.

bd1221a has fixes for findings 1 to 3, and paces the link differently. There was time to repeat only these:

| run | result |
| --- | --- |
| the separate client | All 23 cases held. No MOVE now won its race with the COPY, so that case was also run with less of a head start: 10 of 120 were refused or told, and none was lost. |
| chaos, seeds 2, 101 and 2101 | nothing broken |
| chaos, `--flood 400`, seed 301 | **`prompt`**: 45 waits, of up to 9.6 s |
| `silence`, `restart` and `mbsync`, beside b; `backlog --mbit 100`, both ways; `slow-disk --iops 20`, running and with power cuts | held |
| `slow-disk --iops 20 --when partition` | **missed**: finding 6 |
| `backlog --mbit 10`, outage; partition | **missed**: 1,999; 1,656 ms |
| `size --of views` | **broken**: one link ended, and 659 messages were renumbered |

So findings 1 and 3 are mended, and **2, 4, 5 and 6 stand**. In 2, b no longer calls its disk hung, but it answers no heartbeat, and takes 22 s to link again. We don't know what holds it up;
its witness and log were on the disk that also backed its loop device. The faults of whole machines and `size --of rebuild` were not repeated.

## The check of the last fixes
By a second person who wrote none of the code, on 3c0305f, with the same scripts and seeds. Each run was made once. None on that commit lost or doubled mail, or gave one UID to two messages, but **[a later one](#mail-that-went-missing) missed mail**.

| run | result |
| --- | --- |
| the separate client | all 23 cases held |
| faults of whole machines | no violation in 205,598 events; the longest wait was 2.2 s |
| chaos, seeds 1-3, 101-103, 2101 and 2102; `--pace 20ms --accounts 12`, 201 and 202 | nothing broken |
| the same, seed 203 | **`prompt`**: 10 waits, of up to 4.3 s; those that we read were on a narrow link |
| chaos, `--flood 400`, seeds 301; 302 | **`prompt`**: 40 waits, of up to 9.6 s; 14, of up to 5.3 s. In 302 the faults ended early, as `twinbox verify` took over the lab's minute after a lost segment. |
| `silence` and `restart`, beside each side; `mbsync`; `size --of message`, also at 2 Mbit/s; `--of store` | held |
| `slow-disk`, seven of the eight rows above | held |
| `slow-disk --iops 20 --when partition` | **missed**: finding 6, and IMAP p99 was 1,016 ms, where the limit is 600 |
| `backlog --mbit 1000`; `--mbit 100`, outage and partition | held: open p99 252 and 439; 360 and 316 ms. The large account's owner waited 6 to 15 s. |
| `backlog --mbit 10`, outage; partition | held, at 975 ms; **missed**, at 1,931 ms |
| `backlog --mbit 2` | **broken**: 8,373 ms, and **one link ended**, as b heard nothing on the backlog stream for 8 s. It was back in 0.6 s, and nothing was renumbered. |
| `size --of views` | **broken**: no link ended and nothing was renumbered, but `prompt` broke 96 times. Other accounts waited up to 6.9 s on b, and the owner 23 s. |
| `size --of rebuild` | **missed**: the owner waited 9.4 s |

So findings 2, 4, 5 and 6 stand, though 2 ended no link in this one run. The link that ended at 2 Mbit/s is new, and we don't know why that stream fell silent.
With floods, seeds 303 and 401 broke only `prompt`, 18 and 2 times.

### Mail that went missing
On 1214d5c, which has one more fix, the separate client's 23 cases held, and so did two minutes of chaos with seeds 1 and 201. **Seed 101 failed the check of filtered mail**:
492 of 1,572 acknowledged messages of the account with a Sieve script were in no folder, on either side. Those that we read were taken by both sides, over the run's first 46 s, and no lost disk excuses them.
It was lost mail. To repeat it: `twinlab chaos --faults all --timing --duration 2m --seed 101`.

The rest of this section is by an author of the code. The logs showed one whole segment of b's to be damaged, and its label too. That run puts an old copy of b's data folder back, with `cp`, and cuts b's power 19 s later.
Nobody had synced the copy, and the rebuild had taken its bodies for good, so the cut emptied them unnoticed. Then a lost its disk. An operator could do all of that, so we mended the server and not the lab:
since 8459834 a rebuild syncs the segments that it found before it ends.

| the same command, on 20 machines | runs that lost hundreds of messages | runs with any violation or loss |
| --- | --- | --- |
| 1214d5c | 8 | 11 |
| 8459834 | 0 | 0 |

Four of those 11 broke `renumbering` once each. We take that for a body that was lost and found again, but have not traced it. A copy that the server can't know to be one, as when both machines
are put back with their witnesses, was not synced then. Now every start syncs whatever has changed in the data folder since the server last wrote there. On 1214d5c, two minutes each of seeds 5001 to 5008 broke nothing. Only seed 101 was played on 8459834.
