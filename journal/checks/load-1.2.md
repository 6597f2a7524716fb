# Catch-ups, logins, holds and upgrades under load, for 1.2

## The problem
test/check passed on 1.1.0, which leaked mail in a broken catch-up, let locked users in after a pause, and dropped held mail in a move.
Its record had no scripts, rights, locks, deleted mail or second pair, and it lost a disk on status's word only at rest. No test opened 1.1.0's off-site copy.

## What each check does
[test/check's page](../../test/check/README.md#more-clients) has the rules.

| check | does | on 1.1.0 |
| --- | --- | --- |
| `-scripts -sharing`, with `cut-midway` and `lost-midway` | Scripts file the deliveries. Owners and guests rename, revoke, deliver to `+Folder` and move mail between accounts. All that either side shows must be a state that some of those steps gave. | Fails: a guest reads private mail (RP9), and moved mail is in the wrong inbox (CO3). `-scripts` alone was not seen to fail. |
| `-at-safe` | After each fault, takes a disk away as soon as status has `caught_up`, under load. | Fails with `-holds`: deleted mail is gone. No live mail was lost there. |
| `-shut-out`, with `stale-machine` | Keeps trying locked, revoked and removed logins on both sides, by four services. | Fails: 293 logins got in, the first on a side that woke from a pause (AC4). |
| `-holds -fleet` | Deletes held mail and purges other mail while the accounts move, and reads `export --deleted` on all four servers. | Fails: held mail is gone after moves, as in FL7. It kept no purged mail, so only `-doctor` shows that half failing. |
| `-from`, which was there | Upgrades one side at a time, with a backlog both ways. | |
| `TestTheLastReleasesCopyIsRestoredAndContinued` | Restores a pair and an account from 1.1.0's off-site copy, continues it, and restores from before and after the upgrade. test/faults had the data folders and backups of formats 4 to 6. | Its first half fails if objects are taken from the copy. |

## What they found
No run of this release lost, doubled or leaked mail, let in a login that it should have refused, or kept a purged message.

| id | what | state |
| --- | --- | --- |
| [CK1](../bugs/CK1-a-retry-of-lost-mail-stayed-hidden.md) | A retry of lost mail got 250, and stayed hidden for a second or so. | Fixed. |
| CK2 | The first LIST with STATUS after a cut syncs once for each folder. After the lease, that passes 3 s on a busy disk. | Open. It fails D16. |
| CK3 | DELETE of a folder with lost mail gets OK, and the folder stays. | Open. It fails D22 now and then. |

The judge excuses none of them, nor the three UIDs across both sides that it has shown before.

## Every run
All ran on four cores, up to five at once, on a disk and cores that other tests used. "Work" is this checker before its first commit.

| seed | server | run | rounds | result |
| ---: | --- | --- | ---: | --- |
| 101 | none | upgrade | 1 | Void: the new server had yet to be built. |
| 101 | bb528ba6 | upgrade | 7 | Holds. |
| 102 | bb528ba6 | chaos, all faults | | Void: a disk stayed dead after a power cut (below). |
| 201, 204 | bb528ba6 | catch-ups, work | 5, 9 | Hold. |
| 202 | bb528ba6 | shut out, work | 5 | Holds. |
| 203 | bb528ba6 | holds and moves, work | 6 | Holds, with 30 moves. |
| 205 | bb528ba6 | at safe, with volumes, work | 10 | Holds. |
| 206 | bb528ba6 | holds, moves and an upgrade | 14 | **Failed** by the checker's fault: a move waited for `loss acknowledge`, and the checkpoint for the move. |
| 207 | bb528ba6 | at safe, all faults | 20 | Held until a disk stayed dead. |
| 208 | bb528ba6 | shut out | 15 | **Failed** D46 80 times, by the judge's fault (below). |
| 209 | bb528ba6 | at safe, all faults | 40 | **Failed** D16 once: CK2. 39 disks were lost, 31 just as status turned safe. |
| 211 | 1.1.0 | catch-ups, work | 9 | Held, so the check was too weak (below). |
| 216, 217 | 1.1.0 | catch-ups, before and after that change | 4, 10 | Fail D27 4 and 107 times. |
| 212 | 1.1.0 | shut out, work | 9 | Fails D46 293 times. |
| 213 | 1.1.0 | holds and moves, work | 6 | Fails D52 3 times, and D51 once. |
| 214 | 1.1.0 | at safe, work | 3 | Fails D51 4 times. The checker also misused `volume accept`. |
| 215, 221 | 1.1.0 | at safe | 7, 5 | In 215 exports failed after a lost volume, which is now allowed for mail that isn't held. 221 fails D51 67 times. |
| 220 | bb528ba6 | catch-ups, with restores and damage | 36 | **Failed** D14 once: CK1. |
| 222 | 70ba889f | all clients, and an operator | 3 | Holds. `-doctor` caught 72 of 75 lies in it, with all six new ones. For two of the other three, so short a record had no event; that of `mail expunge` was not traced. |
| 223 | 1.1.0 | shut out, with the mended judge | 10 | Fails D46 1,192 times. |
| 302 | 041f3944 | catch-ups | 20 | **Failed** D14 twice: CK1. |
| 303 | 041f3944 | shut out | 22 | Holds: 50,000 checks, 928 of them on a side that had been away. |
| 304 | 041f3944 | holds, moves and an upgrade | 12 | Holds: 75 moves and 64 purges. |
| 305 | 041f3944 | `twinlab chaos --faults all --timing` | 47 faults | Holds. |
| 306 | 041f3944 | upgrade, with scripts and `-bulk` | 7 | Holds. |
| 310 | 041f3944 | all faults | 54 | **Failed** D16 3 times (CK2), and D9 3 times (three UIDs in a one-way silence). |
| | 70ba889f | the upgrade tests of test/faults, test/moves and test/offsite | | Pass. The new one also passed 3 of 3 under the race detector. |
| 331 | cc496bff | at safe, all faults | 40 | **Failed** D16 once: CK2. 39 disks were lost, 29 just as status turned safe. |
| 332 | cc496bff | catch-ups | 18 | **Failed** D14 once (most likely CK1, with the retry on the new disk), and D22 once (CK3). |
| 342 | be361dda | catch-ups, with CK1's fix | 19 | Holds. |
| 1 | d52405a2 | `make check` | 6 | Holds. |

## Choices and wrong guesses
- **Stories, and not a model of sharing.** Each story has its own folders and messages, and one writer. So the judge needs only the list of its states, and no merge rules. It can't see rival changes on both sides.
- **The first stories were too slow.** About 30 steps fell in an outage, so a cut seldom split one. There are now twice as many stories, at four times the pace while the pair isn't current.
- **A mended cable is not a link.** The judge first wanted a starved side to know of a lock as soon as the cut was over. In run 208 the sides had yet to link, and the last login got in before they did. A fault now lasts until the logs tell of a link.
- **A dead disk came from the host.** Another program had made a mount namespace, whose copy of the mount most likely kept the file system that had been shut down: its loop device was still attached. Runs under `unshare -m` never showed it.

## Exports that lack deleted mail
Seed 48411 failed D51, as `export --deleted` exited with 1. Its record is gone, but `-at-safe -holds -accounts 1 -faults lost-midway` shows the same: 48 times in 14 rounds.
The judge stops at that exit code, so we compared each export with the record. Of 905 messages in the accounts with no hold, 173 were missing that no purge had named.
Each was put on one side during an outage, and that side lost its disk before the catch-up ended. None went with the 13 disks that were lost on status's word.

If such a message's record and deletion have crossed, and its body has not, the peer lists it as deleted and can't read it. The export then rightly says that it is not whole, until that entry expires.
It sent the operator to status and `loss`, which list no such mail, and now says so. The judge still demands exit code 0 there.

## Not checked
Faults of etcd or of the second pair, moves while a side runs 1.1.0, shut-out logins in a fleet, and purged text in raw files.
`-at-safe` follows `metadata` and `bodies` only once `verify` has repaired them.
