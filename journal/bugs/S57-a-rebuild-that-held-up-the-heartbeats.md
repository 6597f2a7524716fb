# S57: on a very narrow link a rebuild held up the heartbeats

**Fixed,** in three steps.

- **Found by:** `TestASnapshotIsRebuiltWithAPeerThatWasResumedInMidRebuild`, in about 1 of 100 runs.
- **Showed:** at 16 KiB/s, a read on the new side took 4.7 s, which was the whole rebuild of 100 accounts.
- **Wrong guess:** that its account had not gone first. It had joined after 0.1 s.
- **Cause:** the side had no lease. The link's window is 64 KB at first, and never under 32, which is 2 s of such a link. So each lease had run out when it arrived.
  Usually the client was done before the first snapshots left.
- **Tests:** `TestARebuildOnAVeryNarrowLinkLetsTheHeartbeatsPass`, `TestFactsFillAVeryNarrowLineWithLessThanALeaseOfQueue`, `TestAWideLineThatStallsAtFirstIsSoonFull`.

1. Until the path has been seen to carry half of that first window promptly, accounts' backlog keeps to a *hope* of 16 KB or more, in pieces of 1 KB.
2. A log of the wire showed that those pieces left together. So they were one record of TLS, were reported together, and let the next 16 KB go together. An offer of bodies was up to 32 KB in one frame.
   Now the hope can fall to 2 KB. Below 16 it bounds bodies too, and pieces leave at an even pace. An offer is no longer than a piece until the path is seen to be wide.
3. The first pings queued behind the link's own handshakes, so the link passed for a long one, for which a second of queue is in good time.
   Now the hope starts at 2 KB if the handshakes differ by a quarter of a second, and the quickest of them bounds the round trip at first.

The first test polls a joined account while 300 are rebuilt at 16 KiB/s:

| after step | its longest wait with one queue, as at a router, s | when connections take turns | the rebuild, s | the story failed in |
| --- | --- | --- | --- | --- |
| 1 | 2.5 to 3.3 | 1.4 to 8.5 | 13.7 to 14.8 | 2 of 1,440 runs |
| 2 | 2.2 to 2.3 | 0.3 to 1.3 | 14.5 to 15.2 | 2 of 2,000 |
| 3 | 0.9 to 1.4 | 0.1 to 1.2 | 14.0 to 15.0 | 0 of 4,000 |

So that rebuild is about 2% slower, for the smaller pieces' reports. New mail's bodies keep their 16 KB: at first they followed the hope down, and none was pushed.

The first test has since failed once on a loaded machine, and we don't have its output. Some 490 further runs under load all passed. In the 117 of them that were timed, the longest wait was about 1.6 s, of the 3 that it allows.
