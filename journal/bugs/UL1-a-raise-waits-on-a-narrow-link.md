# UL1: on a narrow link, a folder at its limit waits over 3 s for its raise

**Open.** Nothing is lost or renumbered.

- **You see:** A client waits some seconds, once, just after an outage.
- **When:** A folder has used nearly all its allowance of UIDs while apart, and passes it during the catch-up, on a link of about 25 KB/s.
- **What to do:** Nothing, or raise `uids.least_allowance`.
- **Found by:** `TestARaiseDoesNotWaitBehindABacklog` (`stories/uids`), which had passed at first.
- **Showed:** behind 16,000 changes of the same account, an upload took 3.3 to 3.8 s in three runs of ten, and 8 s in one other. With an allowance of eight million none of ten took over 3 s. At 15 KB/s both wait about 10 s, so a part of this is not the raise's.
- **Cause:** by reading, and not confirmed: a raise is one of its account's messages, which are taken in order. So it overtakes the backlog, but not the window of it that is in flight.
- **Tried:** nothing yet. Sending it as a signal, or ahead of a link's first changes, should do.
- **Test:** that one, which is expected to fail, and does so only in some runs.
