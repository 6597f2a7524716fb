# XS1: one frozen etcd member takes a `host stop` back

**Fixed.**

- **Found by:** a check of what is assumed of etcd, systemd and Linux, on real processes.
- **Showed:** both hosts of a pair could then be stopped.
- **Cause:** a heartbeat hung for the lease's whole life. The agent took new leases, which passed for a restart.
- **Fix:** a report names the agent's run, and a wish notes it. A heartbeat that hangs is tried again after a quarter of the lease. A host that is being upgraded counts as stopping until its sides have restarted too.
- **Test:** `TestAnAgentThatIsNotShownAliveBeginsAgainAndStaysStopped`.
