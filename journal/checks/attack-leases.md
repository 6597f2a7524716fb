# An attack on the fixes for links and leases

By someone who wrote none of them. It covered R1, P5 to P7, Z12, R14, R6, R2 to R4, R12, R13, U6, U7, R10 and N10. Each one's file says what was tried.

## What broke
- **R12, twice:** a retry on the same side, and an import, succeeded with mail that neither disk could read. Fixed.
- **Z12:** a side that was alone, and saturated with reads, turned its peer away. A plain restart then showed a stale folder and renumbered mail. Fixed.
- **N10:** two stuck connections earned the reprieve that is meant for a queue. Fixed.
- **Open, and now with tests:** the wait behind a burst on a narrow link (W1), and the wait for a peer whose reads are only slow (Z12).

## What was run
Before these fixes, once each on a loaded machine, `test/faults` passed, and so did 21 forms of `twinlab scenario`: all seven cases, with each `--of` and `--when`, and backlogs at 2 to 1000 Mbit/s.
R2 to R4, R13, U6, U7 and R10 were only read, and their tests repeated. No real disk was saturated with reads: that was on the fake clock.

## The tests that the fixes changed
| test | verdict |
| --- | --- |
| The judge's excuse for a side that is alone | Stricter: it now asks the side whether it has a link. The mutation "no view of our own on a link" is caught. |
| `TestASideThatIsAloneLeadsThoughItHasShownNothing` | As strict. It reaches the same state by a link that dies young, and fails under its mutation. |
| `TestOurOwnDiskDoesNotUseUpTheTimeForAJoin` | Stricter: the same demand after a longer time. |
| `TestASideThatIsAloneWaitsForAllOfALongBacklog` | Reversed, rightly: it used to demand the stale look. |
| The three mutations that went | Their rules are gone. Both new ones are caught. |
| The rig's sleep of 10 ms | Harmless. It is on the fake clock, after both sides have stopped and every check is over. |

## A test that this attack replaced
`TestADeliveryIsOnBothDisksWhileThePeersBacklogCrosses` failed in 5 runs of 384. It held the link up for 500 ms, and demanded both disks. It is from the first design, which waited a lease.
The wait is now 250 ms, after which one disk is allowed (limit 1). So the 250 came with the receipt of the notice, and the message won or lost a race with that by a tenth of a millisecond.

It now holds the link up for less than `peer.wait`: for 200 ms, and for the old 500 ms with a wait of 1 s. Each is run with signals held up too, and with signals crossing.
It passed 120 runs of 120. With a side that doesn't wait while it lacks a backlog's bodies, all eight cases failed, twice of twice. **Somebody else should check this one.**

## A second look
The later fixes of R12 and Z12 were only read, and nothing was found. The replaced test above was not part of this look.
