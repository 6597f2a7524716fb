# N10: at 16 KB/s a backlog sometimes ended the link

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** in 3 runs of 21 of a catch-up on a link with one queue. The guard `TestACatchUpBesideNewMailEndsNoNarrowLink` failed for the same reason, in 2 runs of 32.
- **Cause:** heartbeats wait behind whatever is in a shared queue. The window's first 64 KiB, pushed bodies and new work together can take over 6 s, after which the link ended though bytes were crossing both ways. After 8 s an idle connection counted as dead too.
- **Fix:** the reprieve counts from the last sign that the answers are only queueing: a signal of the peer's, or traffic with neither signals nor keepalives in it (`BackedUp`). Idle connections are excused for that time. Both end after 30 s.
  And new work is paced ([flow.go](../../internal/replication/peer/flow.go)): no more may be unread than the peer has read in the last second, or 16 KiB. The rest waits in the sender's memory, and bodies give way to it. Notices are not paced, but they are some 10 bytes each.
- **Cost:** clients wait for as long as such a link lasts, where they would have been served alone after 6 s. After a pause, a burst of over 16 KiB takes a few more round trips: at 80 ms a catch-up of 8,000 mailboxes was current 0.15 s later, and a rebuild 0.4 s.
- **Test:** `TestABurstEndsNoNarrowLink`, `TestABurstOfOverHalfAMinute...`, `TestALinkThatIsBackedUpLastsLongerButNotForEver`. Z9 then passed 100 runs of 100.
- **Attack:** a partition, or the receiver's death, in mid-burst ended the wait within 1 s; with only the receiver's sends lost, its clients waited 6 s. But two stuck connections, those for signals and calls, passed for a queue and earned the 30 s: now a keepalive on any connection refutes that (`TestSomeStuckConnections...`). The pacing lost no wake-up (`TestBurstsOfNewWork...`), and works with a peer on 101206c.
  The test of a long burst still failed in 1 run of 16: its 60 KB of notices were themselves the queue, so signals kept coming while an idle connection heard nothing for 8 s. Now any 4 KiB a second with no keepalive in them excuse that (`TestABurstOfSignals...`).
  That kept a stuck link for 31 s, if it carried a busy store's notices and was too long for detours. A detour's question that is answered within a second now refutes a queue too (`TestNoticesThatCrossPromptly...`). An older peer is asked none.
  With a lease of 400 ms, `test/check`'s `slow-join` ends links, with or without pacing. Its relay hands on 16 KiB at a time, so at 0.5 Mbit/s nothing comes for 260 ms, which is over half of that lease. With pieces of 1,460 bytes none ended in 23 rounds. The wait that the fix costs is [W1](W1-burst-on-a-narrow-link.md).
