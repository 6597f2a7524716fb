# DP1: When its peer dies, a dense side's queue adds to the lease

**Open.** Rank 3. Found by `twinlab bench dense`, and [traced there](../checks/dense-pair.md#tracing-the-long-waits).

- **You see:** As its peer dies, a few of a side's commands take up to 4 s.
- **When:** With 15,000 sessions, the commands that have waited for the lease then queue for the cores. On starved cores any fault has cost up to 28 s.
- **What to do:** Give the side more cores, or fewer sessions.
- **Showed:** with 15,000 sessions and 10,000 commands a second, up to 148 commands took 3.0 to 3.5 s. All were sent to the surviving side within two seconds of the kill. The promise is 3 s.
- **Cause:** the survivor must wait out its peer's lease, 2 s. By then thousands of its sessions have a command waiting, and the dead side's 7,500 log in. They are all woken at once, and not in the order in which they came. A change then queues once more, after its sync. That leaves one second for about a second of work.
- **Tried:** we had guessed that one stall makes every account count as busy, so that all queue for the busy accounts' cores. A profile of the worst run does have 7,994 goroutines in that queue. But a build in which no account is ever busy was late too, in one run of three, and its longest turns were about as long. It would also let one account take the machine, so it was not kept.
- **Since then** that queue [serves a crowd in its order](../a-crowd-at-the-cores.md), in linear time, and a stall makes few accounts busy. `bench dense` was not run again with that, and on a busy machine the script showed the bug neither before nor after, in one run each. The cause above is untouched.
- **Not tried:** waking the oldest commands first. It needs a queue in front of the scheduler, on the path of every command that waits.
- **Test:** its script in test/known, which is expected to fail. It is a model: one core, and a burst that takes 1.8 s when the peer lives.
