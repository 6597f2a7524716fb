# The election and the waits, read

An independent reading of [one election for a whole side](../one-election.md), [deliveries that wait for no lease](../deliveries-wait-for-no-lease.md),
[who uses an account](../who-uses-an-account.md), and the clocks that are read in passing. It found no lost, doubled or wrongly numbered mail.

## Found
| what | outcome |
| --- | --- |
| A story showed a stale folder on a linked pair, 3 runs in 16. Its cure, `Link.Queued`, had no caller, so a queue still passed for a silence. That story is a poor witness: it also passed 16 runs of 16 without. | The server calls it now. With 100 deliveries in a catch-up at 64 KiB/s, each run had 2 to 27 stale looks without it, and none with it. |
| That was not enough. A narrow link brings its backlog in lumps, with gaps longer than `Queued` allows: 6 runs of 160 had stale looks at 80 KiB/s, and nearly all at 24 to 48. | Until a catch-up is over, backlog that has moved in the last quarter of a lease counts too (`MovesBacklog`). Then none of 240 runs had one, at 24 to 80 KiB/s. The price: if the link fails in a catch-up, a delivery may wait 500 ms, or out the lease if only we are unheard. We didn't time that. |
| `twinlab chaos --seed 673290697` broke `visible`. The lab had just taken the round trip from 0 to 80 ms, so a side with a stand-in found its peer silent. The promise allows that, and the history's judge didn't. | The record now has *hiccups*. They and a pause excuse only a delivery, only on the other side, and only for a lease. That record passes with its hiccup, and fails without. |
| A side that ignored the first page of a roll, and then became sound, read the next page's gaps from the wrong hash. We found no way to harm by it, as a rebuild ends only when all has joined. | It ignores the rest too. |
| `f.Revision <= g.Until` had lost its mutation, as no test caught it. It is needed: a change that finds nothing to do numbers new mail, which a glance would show under a mark that has left. | It has a test and a mutation again. |

## Run
- **Beside 1.2.0:** two minutes of `twinlab chaos` with the old release as side a, and two as side b. 52 faults, and no violation. 150 s with both sides new and a stand-in: 31 faults, and none.
- **Users who change sides in blips:** 150 seeds of `TestUsersWhoChangeSidesInBlipsSeeOneServer`, with no stale look, no renumbering and no wait over 3 s. It lets any new mail be late for a lease, so it is strict only about what has been shown or changed.
- **Renumbering.** Under the link's faults, `twinlab chaos` renumbered 99 and 130 messages, where 1.2.0 renumbered 62 and 82. We first took that for a fault. But its clients wait for each answer, and so now do more in a break.
  With the same commands at the same moments (24 minutes on the fake clock, 7,729 messages, breaks of up to 5 s) 1.2.0 renumbered 580, and this release 550. Six of the 24 runs had more, by 8 at most. So it is no more in all, but not in each case, as the model says too.
- **The simulator:** 12,369 seeds from 9100000000. Four failed, and none by these rules.

| seed | what |
| --- | --- |
| 9100000693 | The simulator's: the sharing storm faked a link, and didn't tell the judge of its end. Mended. |
| 9100002320 | A side loses two disks, and is resumed from a backup of the first. It takes the birth that the second had, whose stream is still at the stand-in, so its next start finds it old. It shows nothing wrong, but stops serving: [TC1](../bugs/TC1-a-resumed-disk-is-found-old-by-a-lost-disks-stream.md). |
| 9100005514 | Both sides make one folder while apart, and one is declared gone. The merged folder is shown, and gets a new UIDVALIDITY at the rebuild. The lost side had made it before it knew itself alone, and so under a higher value than the shared one. The survivor reads that in the stream, and `publishName` waits for a verdict, which only the rebuild brings. The folder changes once, as [the manual says](../../docs/imap.md#when-uidvalidity-changes) of one that both sides create. So it is the simulator's: `replaceDeclared` allows no change at that point. That is not mended, and the seed still fails. |
| 9100009698 | One side moves a message, and the other moves and deletes it, and loses its disk. The operator admits its doubtful stream, and the message stays where the first side put it. We first blamed the judge, as such a move wins. But the stream should not have been doubted: [TC3](../bugs/TC3-a-once-restored-disks-stream-is-doubted.md). |

## Changed checks
| check | verdict |
| --- | --- |
| The simulator's `informed.go` and `silence.go`, and `unwarned` in test/check | They excuse only a delivery, only on the silent side, and for a lease. test/check takes any stall of the machine for a silence. |
| `deletedWhileAway` counts a move made with no link | As strict: that move used to wait until its side was alone, and was then excused. |
| `movedPins` | As strict: only a tombstone that was allowed just before the move. |
| facts-wrong-clock.txt | The message gets one new UID, as before, but in the other lane. |
| batch_test.go | It stops a join at one leg more, as the roll comes first. |

## Not tried
IDLE, POP3, Sieve, shared folders and the operator's commands were only read: each goes through a call, which declares the interest. No spare was admitted by hand, and no machine was suspended.
The history's judge can't see a server that is starved for 50 ms while the lab is not, and would call the mail that it then lacks stale.
A follower that refuses a presumed verdict may not ask for the lead until the real one comes, so it can wait for a slow leader's sync. We didn't time that.
