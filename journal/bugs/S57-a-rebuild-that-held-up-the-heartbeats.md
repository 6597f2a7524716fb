# S57: on a very narrow link a rebuild held up the heartbeats

**Partly fixed.** What is left is a limit, like [W1](W1-burst-on-a-narrow-link.md).

- **Found by:** `TestASnapshotIsRebuiltWithAPeerThatWasResumedInMidRebuild`, in about 1 of 100 runs.
- **Showed:** at 16 KiB/s, a read on the new side took 4.7 s, which was the whole rebuild of 100 accounts.
- **Wrong guess:** that its account had not gone first. It had joined after 0.1 s.
- **Cause:** the side had no lease. The link's window is 64 KB at first, and never under 32, which is 2 s of such a link. So each lease had run out when it arrived.
  Usually the client was done before the first snapshots left.
- **Fix:** until the path has been seen to carry half of that first window promptly, accounts' backlog keeps to what it has been seen to carry, doubled, and to at least 16 KB. It goes in pieces of 1 KB.
  A wide link is past that in two round trips, and TCP's own first window is no larger.
- **Test:** `TestFactsFillAVeryNarrowLineWithLessThanALeaseOfQueue`.

**The story still failed in 2 of 1,440 runs**; in the one that was timed, the read took 4.6 s. In the other 696 that were timed it took 1.7 s at most.
A harder trial polled a joined account ten times, while 300 were rebuilt at 16 KiB/s:

| runs with a wait of over 3 s; the longest | before | after |
| --- | --- | --- |
| one queue, as at a router | 22 of 24; 10.0 s | 4 of 24; 3.4 s |
| each connection sends one write in its turn | 29 of 30; 12.4 s | 17 of 29; 10.9 s |

**What is left.** We have not traced those waits. Bodies and their offers still go in pieces of 8 KB. And the stories' wire, unlike TCP, never joins small writes that are waiting: behind such pieces it passes two signals a second, where eight are sent.
