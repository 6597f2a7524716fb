# A record against the promises, before 1.3.0

An independent test of the ring, deliveries that wait for no lease, declared interest, one election for a side, seeds and retirement. It ran on four crowded cores.

**Nothing was lost, doubled or revived, and no UID named two messages.** It found no bug in the server, and one in test/check.

## What was run
| commit | runs |
| --- | --- |
| 54535246 | 218 scripts of earlier bugs. test/check 8 times: all faults with a stand-in, an upgrade, power cuts with scripts and sharing, a short lease, an operator, losses at "safe", logins that are shut out, and retirement. `twinlab chaos` with all faults, and with those of disks. |
| a6caf5cb | test/check 4 times: volumes, a fleet that is upgraded, and two beside 1.2.0. Chaos once beside 1.2.0. [A fixed rate](record-1.3-fixed-rate.py.txt) twice. |
| 7c131f35 | test/check twice: retirement with holds, and lost packets with drills. An earlier start of each was spoilt, as we deleted its disks by mistake. A fixed rate 7 times. |
| 99ac8a64 | test/check once, with damage and bulk commands. A fixed rate twice. |
| 4548458c | The 218 scripts again. test/check and chaos, each with all faults. |
| 4797aa3c | test/check 3 times: power cuts with retirement, an upgrade, and logins that are shut out. |
| ee2215ad | test/check once, mostly on narrow links. Chaos once, with `--timing`. |
| d6c72a13 | test/check once, with power cuts and damage. |

test/check's rounds have round trips of 0, 4 or 30 ms, chaos's up to 80 ms, and the fixed rate's 20 ms. A run of test/check with all faults draws about 20 of the 41.
It has two new ones: `retire`, which excuses only what a restart does, and `seeded`.

## Each promise
The ids are in [the list](PROMISES.md), and S1, S2, G1 and L1 in [test/check](../../test/check/README.md#after-a-loss).

| promise | verdict |
| --- | --- |
| B1 to B8, B10, D1 to D8, D10 to D13, D17, D18 | Held, through power cuts, hung and full disks, and damage. |
| D14, with its new exception | Held in over 6 million checks. Beside those, 9,900 first looks just after a change on the other side met short faults: 76 lacked a delivery, each beside a fault and within a lease, and none lacked an APPEND, a flag or a deletion. See the alarms for one more run. |
| B11, D9 | Held on each side. Twice a message had three UIDs across the sides, which is [R11](../bugs/R11-three-uids.md): one was delivered as the link was cut, and one into a one-way cut. |
| B9, D15 | Held. |
| D16 | Held in test/check, and in chaos with `--timing`: 2.8 s at most. Two other runs of chaos that judged no wait, and noted 16 and 23 stalls of the machine, had longest waits of 3.6 and 3.7 s. Those were not traced. |
| D19, D21 to D27, D29 to D41, D46, D51, D52 | Held, some in one run only. |
| D57, D58 | Held: crashes in rebuilds, and 8 disks lost on status's word. |
| D60 | Held in one run with lost packets. |
| D62, from 1.2.0 | Held three times, with a backlog on both sides, once in a fleet. |
| S1, S2, G1, L1 | Held. |
| A retirement changes no UID and loses nothing. A seeded disk is rebuilt whole. | Held, with the old machine wiped at once. A quiet folder's next UID moved on by one block at most. |
| B13, D20, D28, D42 to D45, D47 to D50, D53 to D56, D59, D61, D63 to D65 | Not recorded, but for what the scripts of earlier bugs and the faults of volumes and drills reach. |
| B12; the pair's record through faults of etcd; `may_wipe`; the times of a failover | Not tried. |

Of the scripts, 212 held both times, FG2 among them. RT2, RP11, K87, OP12, BK6 and OS4 failed, as at 89d2d6b9: they take for granted what was changed on purpose. Four slow ones were left out.

## Is more renumbered than with 1.2.0?
These are the messages that were shown under a second UID, on the same seeds.

| load | now | 1.2.0 |
| --- | --- | --- |
| A fixed rate; ten kinds of fault; three seeds | 193, 194, 191 of 12,729 | 247, 178, 178 of 13,275 |
| A fixed rate; flaps, on overloaded cores; three seeds | 359, 463, 376 of 13,929 | 658, 593, 408 of 15,031 |
| test/check, whose senders wait for each answer; two seeds | 367, 400 of 3,599 | 184, 203 of 2,482 |
| Chaos, likewise; one seed | 912 | 646 |

**Given the same mail, no more is renumbered. With senders that wait, up to twice as much is.** 1.2.0 holds those up for a lease, so they write less in each break.
That supports the guess in [Who uses an account](../who-uses-an-account.md). At a fixed rate, users who kept to one side or failed over had 11 renumbered, all in the overloaded flaps, against 53.

## Alarms
- **G1, twice: a gap of 33 million UIDs.** `stale-machine` deletes the witness, but recorded only a lost disk. The runbook states that gap for a machine that just turns up. The record now says that the machine was lost.
- **376 wrong answers, in one run of first looks with 1.2.0 on one side.** It takes each fault for a short one. But we had started six more pairs on its cores, and both logs show that a new link ended after a second, for want of heartbeats, and stayed down for 8 s.
  It printed only the first 30, which were stale looks, all answered after that link had ended. The rest were not read. The same seed held on quiet cores.

## After the last fixes
A second independent test ran these at 38b04587, side by side on 12 busy cores, for about three minutes each. Nothing was lost or doubled, and no answer was wrong.

| run | seed | result |
| --- | --- | --- |
| test/check, all faults | 704211 | Held, in 18 rounds. |
| The same with a stand-in | 704212 | Held, in 17. |
| test/check: power cuts, dying disks, kills and damage | 704213 | Held, in 20. |
| test/check: narrow links, backlogs and silences | 704214 | **D9 and B11 broke once**, in 13 rounds. All else held. |
| test/check `-shut-out`: stale and new machines, with G1 as below | 704217 | Held, in 15. |
| Chaos, all faults, no `--timing` | 704215, 704216 | No violation, in 34 and 29 faults. The longest wait was 2.1 s. |

In that breach a COPY began 84 ms before a silence, and was answered in it. It had UID 4100 on a and 5121 on b, and then 6145 on both.
By the record that is [R11](../bugs/R11-three-uids.md), the limit for mail that is crossing as the link fails. The run was not repeated.

### Changed checks, read a second time
| check | as strict as before? |
| --- | --- |
| `history/silence.go` | Yes, but for D14's new sentence: only a delivery, on the other side, for a lease. It is a little wider than that, as any overlap with a silence counts, and a pause of any length. |
| The end of a faked link, in `sim/sharing.go` | Yes. It reaches only the rule of a third UID, as a real link's end does. |
| `stale-machine` records a lost machine | The record is right, but G1 then held its gap to no bound. **Tightened** to the runbook's 38 million, for every machine that just turns up where there is no registrar. 14 gaps were all 33.6 million. |
| Three seed tests that stop half-way | Yes, their assertions are the same. They no longer stop a seed that chooses its own number of connections. |
| `TestNewDisksBesideAnOldWitnessAreSeeded` | Stricter: it wants a calm pair and a clean `verify`. Its `peer.wait` of 30 s only makes sure that the stand-in has the letter. |
| RN6's tests, and `protocol/torn.go` | Stricter, and we found no flaw in the rule. Without it 8 cases fail, all with the account's home on the damaged side. The simulator doesn't play it, and none asserts a deletion's copy in quarantine. |
| `TestALeaseOutlastsAResetButNoGoodbyeOrNewLink` | Reversed on purpose for a reset. **Tightened:** a reset may not lengthen the lease. |
| `TestStallsThatAreShorterThanALeaseEndNoLink` | **No.** It sends only mail, which is now excused, so it passes if every change is taken for mail. `TestStallsThatAreShorterThanALeaseHideNoDeletion` is new, and fails then. |
| `TestNoRoomForAnyWrite`, `TestAPairHasCaughtUpOnlyOnce…` | Yes. They wait out the lease themselves, as their delivery used to. |
| `TestAVerdictThatWaitsForABatchCostsAClientNoRoundTrip` | **No.** It now opens its session first, as a new one costs a round trip. `TestAVerdictThatWaitsForABatchCostsANewSessionOneRoundTrip` is new, and holds that to one. |

## Tests that raced
A full run on 47f10c0a failed twice, by its logs in the tests' own timing. Neither failure was seen again, before or after these changes, and no assertion was touched.

- `TestTheConsoleComparesSidesThatAreApart` delivered before side a had seen the cut, so a numbered that message. It now waits until both sides have.
- `TestANewMachineThatWasResumedGivesNoMailToAnEarlierOwner` ran `mail expunge --folder '*'` with the network up. Once INBOX was empty nothing kept the sides from meeting; a retry fell in the next 10 ms, the machine became a spare, and the command said that Trash must be tried again. That answer is right. The test now cuts the network for that one command.

The next run failed on `TestAFlagThatOnlyThePeerKeptEndsOnBothSides`, in its set-up: the power cut had kept a flag that the story needs lost. That came in 7 runs of 640.
Its `forget` holds up new syncs, but not one behind the ring that has begun. It now lets that end first, and passed 1,440 runs. Its assertions are unchanged.

**One still fails by chance, and is unchanged:** `TestBothSidesKnowTheUIDOfMailThatIsAcknowledgedOnASlowDisk` ended the run after that. A follower had answered a delivery before it knew the UID, so a fault at that instant left the sides with two.
Its two cases on the follower failed 25 times in 2,842 on busy cores, and 40 in 2,860 on 89d2d6b9, so neither the ring nor the waits brought it in. Two cases of "the first away" fail too. The cause has [since been traced](../slips.md#uids-after-a-fault), and the test replaced.

## A join that never began
The run after that failed in `TestDamageToAnyOneMetadataFileLosesNothing`: two links came in one instant, and the pair was never current. That was the server's fault, in about one story of 7,000.
A dump showed a bid that had been queued and never sent. A batch of the first link had stepped the account on the second, and then flushed its own link's queue. Such a step's messages now go as if there were no batch (`batched`, which 1.2.0 has too).
The cause is by that dump and by reading. The story is too rare to prove the cure. A second reader found no other use of an old batch's link, and wrote `TestABatchThatOutlivesItsLinkHoldsNothingOfTheNext`, which always fails without it.

## After slips, flag pages and dying volumes
A third independent test, which had the first power cuts on a real file system since the ring's parity and slips. It ran on eight busy cores beside CI, for one to five minutes each, under `unshare -m`.
**It found two bugs, both since fixed:** [VT6](../bugs/VT6-a-lost-metadata-disks-stream-is-not-read.md) and [ST15](../bugs/ST15-a-refill-is-not-counted-as-on-one-disk.md). But for VT6 nothing was lost, doubled or revived.

| run, at 9c2fc66f | seed | result |
| --- | --- | --- |
| Chaos `--faults power-cut,kill-both --flood 100`, without a stand-in and with one | 710101, 710102 | No violation, in 19 and 22 faults. |
| Chaos, all faults, `--flood 50` | 710110 | No violation, in 31. No run of chaos judged waits. |
| test/check: `power,dying-disk,lost-volume,shift-volumes,kill-both` | 710103 | Held, in 16 rounds. |
| All faults | 710104 | **D9 broke 3 times,** for mail delivered into a one-way cut: [R11](../bugs/R11-three-uids.md). **D16 too,** by 4.1 s in `starve`. |
| The same with a stand-in | 710106 | **D16 broke 3 times,** by 3.5 s in `starve`. |
| `starve` alone; and on 1.2.0 | 710108 | **D16** in 1 round of 11; and in 4. Both reached 4.1 s. That is limit 4, as before. |
| An upgrade from 1.2.0, with `kill-apart` | 710105 | Held, in 19. |
| `-at-safe -scripts -sharing`: power cuts and lost disks | 710107 | Held, in 12, with 11 disks lost on status's word. |
| `-bulk -holds -stand-in`: power cuts, damage, seeds and retirement | 710111 | **D16 broke twice,** by 3.1 s in the bulk account, just after a successor's rebuild. That was not traced. |
| The same with `retire` alone | 710118 | Held, in 14. |
| `-operator`: power cuts, the faults of volumes, `restored` and `old-disk` | 710112 | **VT6: 40 messages were missing.** It had both alarms below too. |
| `restored,lost-volume`; and on 1.2.0 | 710113 | **VT6** again. 1.2.0 failed too, as it has no stand-in. |
| `restored` without volumes; `lost-cut-off,lost-stopped` with them | 710115, 710116 | Held, in 12 and 7. |
| With VT6's fix | 710113, 710116, 710112 | The first two held. The last lost nothing, and had both alarms. |

Of the 218 scripts 210 held. The same six failed as before, and the same four were left out. ST2 showed ST15: it holds just before 58e36302, and fails on it. OS1 lacked Horde, and held once it had that.

### Two alarms that were test/check's own
- **D36: "this disk lacked 36 bodies",** on both sides. The Tidier looked for segments in the data folder only. It now looks on the volumes too.
- **A start was refused after `old-disk`,** which ended the run and broke D15 and D36. An earlier `lost-volume` had replaced a volume, so the old data folder misses one. [That refusal is meant](../../docs/runbook/volumes.md#the-start-is-refused), and test/check doesn't accept the volume. **That is not mended:** keep the two faults apart.

### On the last code
| run, at e67adc97 | seed | result |
| --- | --- | --- |
| test/check, all faults | 710121 | Held, in 17 rounds. |
| With a stand-in and volumes: power cuts, lost disks and `restored` | 710122 | Held, in 22. |
| An upgrade from 1.2.0 | 710123 | Held, in 13. |
| `-operator` as above, with the mended Tidier | 710112 | Held, in 9. It was shorter, and ended before the round with the refused start. |
| Chaos: `power-cut,kill-both` | 710124 | No violation, in 36 faults. |
| ST2's script | | **It still fails one of its three tests.** Status is critical, and its table is right, but `bodies_awaited` and `backlog` leave that mail out. `refill_bytes` has it. |
