# FH13: after a quick restore of etcd, idle hosts are "away" for good

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real processes.
- **Showed:** nothing could be healed onto them.
- **Cause:** the snapshot had their leases, so no heartbeat failed, and no report was sent again.
- **Fix:** that of [PB2](PB2-a-clone-leaves-the-real-host-silent.md).
- **Test:** `TestAnAgentThatIsNotShownAliveBeginsAgainAndStaysStopped`.
