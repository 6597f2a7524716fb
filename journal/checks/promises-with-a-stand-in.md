# The promises, with a stand-in

An independent test of 57fe5430 to 839418ac, on four cores of a crowded machine, with the data on a tmpfs.

**No acknowledged live mail, flag, move or deletion was lost** in 100 lost disks and machines that a stand-in covered. It found three bugs:
[PC3](../bugs/PC3-deleted-mail-goes-with-a-disk-in-a-catch-up.md) lost deleted and held mail, and [PC4](../bugs/PC4-a-restart-keeps-the-alarm-about-a-loss-that-was-made-good.md) was a false alarm. Both are fixed.
[PC5](../bugs/PC5-a-move-is-repeated-before-a-stand-in-is-read.md) doubles a message, and is partly fixed.

## Each promise
[test/check](../../test/check/README.md#after-a-loss) learnt the first four. Its 14 runs had 596,000 requests and 110 losses. The other ids are in [the list](PROMISES.md).

| promise | verdict |
| --- | --- |
| S1: a lost data disk, or with a third machine a lost machine, takes no acknowledged change | Held, with the peer stopped, cut off, lagging or catching up. 17,175 messages were acknowledged by a side that was lost before status said safe. No run had a stall, so none was excused. |
| S2: a stand-in that hangs or dies costs `peer.wait` at most | Held in 9 trials. The longest answer was 252 to 259 ms beside a hung one, against 10 to 183 ms before, and 78 ms at most beside a dead one. |
| G1: a quiet folder's gap is 65,536, or 524,288 with no registrar, under the same UIDVALIDITY | Held, but for rounding to the sides' blocks of UIDs: gaps of 66,560 and 525,311 were usual. |
| L1: status is not OK while something is lost | Held in the runs with no stand-in, where mail was lost. **But PC3 lost deleted mail with status OK.** |
| L1: a loss that is made good clears itself | **Broken by PC4,** once. |
| D51, D52: deleted and held mail | **Broken by PC3.** Held in three later runs with `-holds`. |
| D4, D27: the same move on both sides makes one message | **Broken by PC5,** in one loss. Held otherwise. |
| B1 to B11, D1 to D3, D5 to D19, D21 to D25 | Held. The longest wait in `twinlab chaos` was 2.5 s. |
| D26, D29, D31 to D33, D35 to D41 | Held, in one to ten runs each. |
| D62: an upgrade from 1.2.0, one side at a time | Held three times, with backlogs of 1,450 to 2,030 messages, and once more in test/check with losses between and after. No delivery took over 0.1 s, or 1.8 s with kills. |
| Not tried | Power cuts, slow and full disks, damage beside a stand-in's losses, a full stand-in, volumes, packet loss, fleets and etcd as registrar, rollbacks of a machine, busy folders' gaps, B12, B13, and the other ids. |

## Every run
"Losses" are the four `lost-` faults and `replaced`, mostly with other faults.

| seed | commit | test/check | result |
| --- | --- | --- | --- |
| 8101 | 57fe5430 | Losses | Held |
| 8102 | 57fe5430 | Losses, `-stand-in` | G1, once: the checker knew nothing of blocks of UIDs |
| 8104 | 57fe5430 | Losses, `-stand-in` | Held |
| 8105 | f20387a3 with PC3's fix | Losses, `-holds` | Held |
| 8106 | 75b87120 | Losses, `-stand-in -scripts -sharing` | Held |
| 8108 | 0a99533d | The default faults | L1, once: lost bodies of unanswered mail; see below |
| 8109 | 0a99533d | Losses, `-stand-in -operator` | The same |
| 8110 | b79c9b70 | Losses, `-stand-in` | Held |
| 8111 | b79c9b70 | Losses, `-bulk` | Held |
| 8113 | 51496b2a | An upgrade from 1.2.0, and losses | L1, once: **PC4** |
| 8114 | 51496b2a | The default faults, `-stand-in` | Held |
| 8115 | 51496b2a | Losses, `-stand-in -holds` | Held |
| 8116 | 839418ac | Losses, `-holds` | Held |
| 8117 | 839418ac | Losses, `-stand-in -scripts` | Held |
| 1 | 75b87120, 839418ac | `make check` | Held. With `-busy` it excuses a loss as it did before. |

Three more runs show that the new rules assert something. No run has made S2 fail.

| seed | commit | with | broken |
| --- | --- | --- | --- |
| 8103 | 57fe5430 | `stand_in_folder_size = 0` | S1 556 times, and D1, D5, D11 to D14, D22 and L1. One of L1's was the checker's: it acknowledged lost bodies before it read status. |
| 8107 | 75b87120 | The same | S1 578 times, and the same others |
| 8112 | 43dbbf6a | 1.2.0 | S1; G1, with a gap of 16.8 million; and L1, as status was OK |

| seed | commit | `twinlab chaos` | result |
| --- | --- | --- | --- |
| 7101 | 57fe5430 | The stand-in's faults | Held |
| 7102 | 75b87120 | The same | Held |
| 7103 | 0a99533d | The default faults, no third machine | `kept`, once: the checker; see below |
| 7104 | b79c9b70 | The default faults, with one | Held |
| 7105 | 51496b2a | The stand-in's faults, at twice the load | Five messages doubled: **PC5** |
| 7106 | 839418ac | The stand-in's faults | Held |

The upgrades ran on f20387a3 with PC3's fix, on 75b87120 and on 839418ac. The first ended early, in a step that went back to 1.2.0 on the same disk: that refuses format 7, as it should. The others expect the refusal, and go on to 1.2.0's backups.

## After the last fixes
Somebody else ran test/check four more times, for 90 s each, after the fixes of PC5 and LR1. "Losses" here has `stand-in-away` too. None had `-sharing`, so none tried PC5's fix.

| seed | commit | test/check | requests | result |
| --- | --- | --- | --- | --- |
| 9241 | f74f5b49 | The default faults | 83,247 | Held |
| 9242 | f74f5b49 | Losses, `-stand-in` | 79,275 | Held |
| 9243 | 79fe1e60 | The default faults | 77,223 | Held |
| 9244 | 79fe1e60 | Losses, `-stand-in` | 86,545 | Held |

The second two were run because the rule for repeated deliveries had changed meanwhile.

## An alarm that is right, and will surprise
If a side is lost while its peer lags, the peer may have the line of a delivery that was never answered, and no stand-in has its body. Status is then critical, with `lost on both sides`, until the MTA retries or an operator acknowledges it.
No client was told that this mail was saved. The survivor can't know that, so it is no broken promise, but whatever replaces machines by itself will meet it.

## What changed in the checkers
Somebody else read the last three, and found them sound.

| rule | change | why |
| --- | --- | --- |
| G1 | Allows two blocks of 1,024 UIDs. | The next UID is rounded up to a block of its side, with or without a loss. |
| L1 | Allows a lost body if the loss left new mail unanswered. | The alarm above. Any other lost body still breaks it. |
| `kept`, in `twinlab` | A deletion that knew of a move back doesn't make a move out and back count. | The unexplained message 3232 of seed 31: b moved it out and back while a deleted it, so the deletion wins. b's later DELETE of another folder had passed for one that knew of the first move. |
| `kept`, in `twinlab` | A move that the deleting side had made too escapes nothing. | Seed 7103. Promise 4 says so since this release. |

Both records pass now. Each change to `kept` has a tale that failed without it, and a neighbour that must still be caught.

## A new UIDVALIDITY for a folder that only a stand-in knew
The history checker was relaxed to allow this, and that is right. The survivor has no bound on the UIDs that the lost side showed there, so keeping the UIDVALIDITY could give a wrong message.
It costs clients nothing more, as all mail in that folder gets new UIDs anyway. The excuse is narrow: the folder was made on the lost side, in the same episode of faults, no client had seen it on the other side, and it changes once.
