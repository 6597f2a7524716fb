# UL1: on a narrow link, a folder at its limit waits over 3 s for its raise

**Partly fixed.** Nothing is lost or renumbered. The raise no longer queues, but a client's whole wait is still just over 3 s in one run of a hundred.

- **You see:** A client waits a little over 3 s, once, just after an outage.
- **When:** It uploads to an account with a long backlog, as a link of about 25 KB/s comes up.
- **What to do:** Nothing.
- **Found by:** `TestARaiseDoesNotWaitBehindABacklog` (`stories/uids`), which had passed at first.
- **Showed:** behind 16,000 changes of the same account, on a link of 25 KB/s, an upload took 3.3 to 8 s.
- **Cause:** there were two. A raise was one of its account's messages, which are taken in order, so it waited for up to 7,000 changes that were in flight.
  And those changes held up the heartbeats, so that the client waited for a lease, whatever the allowance.
- **Fix:** a raise and its answer have no number, and leave by themselves. A full chunk of changes is paced, however short it is. Until a path is seen to be wide, what clients wait for keeps within 16 KiB, and not 32 or 64.
- **Test:** `TestARaiseOvertakesTheChangesThatAreInFlight`. The story is still expected to fail, in rare runs, which were not traced.

| at 25 KB/s | waits over 3 s |
| --- | --- |
| Before | 16 in 40 runs |
| A raise overtakes | 2 in 60 |
| The same with an allowance of eight million, and so no raise | 2 in 80 |
| A raise overtakes, and full chunks are paced | 2 in 60 |
| A raise overtakes, and 16 KiB are in flight | 4 in 80 |
| All three | none in 80, and then 2 in 120: 3.1 and 3.3 s |

The first guess was that overtaking would do. At 10 KB/s it changed nothing: a trace had the raise answered in 60 ms, and the lease missing for 10 s. That width is [W1](W1-burst-on-a-narrow-link.md)'s.
