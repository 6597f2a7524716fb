# FR9: a router keeps a polling client on a side that has been replaced

**Open.** Rank 3. No fix has been tried.

- **You see:** A client sees no new mail after a healing.
- **When:** It is never quiet for 2 s, and its router can still reach the host that was cut off.
- **What to do:** Reconnect it.
- **Found by:** [an independent test of a healing fleet](../checks/record-of-a-healing-fleet.md).
- **Cause:** for an unfit side `Router.attend` (fleet/route/sessions.go) only calls `Shed`, which takes sessions that are quiet for 2 s. The former machine can't hear that it has been replaced.
- **A lead:** `Cut` what is left after a bounded time, as a drain does.
- **Test:** its script in test/known, which is expected to fail.
