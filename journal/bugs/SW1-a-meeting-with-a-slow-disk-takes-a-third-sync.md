# SW1: after a split brain with a slow disk, the healthy side's clients could wait for three of its syncs

**Fixed.** 1.2.0 has it, and the cure needs both sides upgraded.

- **Showed:** Commands waited up to 4.5 s, once, as the sides linked again. Both had shown new mail in the account, and the peer's disk took 1.5 s to sync.
- **Found by:** `TestAPartitionFromASlowDiskRenumbersMailOnce`, which failed 91 times in 272 on a busy machine, and 70 in 280 on 43dbbf6a.
- **Cause:** a log of each message with its ticket showed it. Neither side may show a folder before the join, and the join waited for the slow side's disk: for its report if it followed, and for its verdict if it led. Either took the ticket of the account's last step. If one delivery had just begun a sync and another came behind it, that was the sync after next, and a sync with a body is two flushes. Even the runs that passed had only the luck of one sync's wait.
- **Fix:** [slowreport.go](../../internal/core/protocol/slowreport.go). A report rests only on the views and the log beneath them, and not on mail that has come since. So a slow side with a live mark sends it with its bid, behind the ticket of its last change of a view. It loses a tie, so that the verdict is the healthy side's. And it stops serving alone once only its own sync of the meeting holds up the link, so that this ticket is the meeting's or the next.
- **What nearly spoilt that:** a view's departure is itself a write (`Reach.Offered`, for the size of a jump). A slow side now makes that write when it shows the view.
- **Not chosen:** to send a report before its views are durable. After a crash the slow side could issue those UIDs again, for other mail.
- **Since:** it has passed 200 times in a row, 1,200 stories, beside the simulator on the same four cores.
- **What is left:** a report of over 256 entries, or one with an unsynced STORE behind it, goes the usual way. So does a slow side that was alone beside a peer that was not, as it must lead.
- **Tests:** `TestAMeetingWithASlowDiskDelaysNoPollForLong` tries 32 timings. `TestASlowSideThatHasShownNumbersFollowsAndReportsWithItsBid`, and `TestAReportAheadWaitsForItsViewsAndForNoLaterMail`.
