# The attack on the stream of bodies

This checks [keeping the stream full](../keeping-the-stream-full.md), and long listings of mail that is still on the peer. The benchmarks ran on real processes.
The rest ran on whole servers with the stories' clock, wire and disks, or on the window's model of a line.

| tried | runs | result |
| --- | --- | --- |
| `wide` at 1 Gbit/s and 80 ms, with four builds | 29, and one that we interrupted | Every answer was right. It found [S82](../bugs/S82-a-late-ping-kept-a-long-line-empty.md). |
| A restored disk with one small file of bodies deleted, emptied, halved or clipped. The link was cut within a millisecond of "safe", and each side read alone. | 8 | Held. |
| The same with one bit flipped inside a body | 1 | **Status said safe with the bad copy.** See below. |
| Three resets of the link while 16 accounts of 1,024 messages were installed in convoys, on a slow disk | 3, after 5 that counted the copies wrongly | Held, with no new UID. |
| A line of 16 KiB/s that widens to 1 Gbit/s after 5 s or a minute | 4 | It was full after 1 s at 1 ms, and after 2 to 2.5 s at 80 ms. |
| The same at 300 ms | 1 | It was not taken for very narrow, and was a quarter full after 6 s. |
| Listing 2,200 messages at four rates from 64 KiB/s up, with 0, 128 or 700 listed before | 12 | Every listing was right, and no link ended. It found [S80](../bugs/S80-a-listing-that-took-memory-for-a-wide-link.md). |
| The test of shunning, under load | 726, and then 1,000 | [S81](../bugs/S81-a-test-that-kept-a-dead-link.md) |

## Damage inside a restored body
A refill looks at each body's entry and its file's length, and reads none. It read none before `WorthFetching` either. `twinbox restore server` checks what it copies, so this takes damage after that, or a disk that was put back some other way.
It is then like any damage at rest: a reader, the scrub or `verify` finds it. Reading every body first would cost what the backup saves. The runbook now says when to verify. Since [D83](../bugs/D83-a-backup-placed-by-hand-was-trusted.md), a server reads a backup that was put in place by hand.

## The three runs that had said `failed`
Their logs were not kept, so the cause is unknown. `failed` is any error but a wrong answer, such as an interruption or 60 s without an end. It says nothing of the mail, as the check may not have run. None of ours failed by itself.

## Changed tests
- **The simulator's acceptance of `ErrLargeSnapshot` is sound.** It excuses only that error, and only in the worlds that have 512 bytes for a snapshot. All their other checks still apply. But nothing showed that it ever happened, so `TestSeeds` now demands it.
  The simulator's bound is fixed, so the sharing of one budget between accounts is not simulated.
- The part's other commits that we read added tests, and loosened none.
