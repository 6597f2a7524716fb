# W1: behind a burst on a narrow link, every account's clients wait for up to 30 s

**Open.**

- **Showed:** at 16 KB/s with one queue, a thousand deliveries at once made a listing of another account wait 23 s. If the sender dies meanwhile, its peer's clients wait until the queue is empty: 10 s in one run.
- **Cause:** leases cross behind the burst. Since [N10's fix](N10-a-burst-ends-a-narrow-link.md) the link stays for as long as bytes come, where it used to end after 6 s. Nothing tells a dead sender from a live one before its last byte.
- **Fix:** none. N10's is kept: the link's end cost stale folders and new UIDs, and this costs a wait. Deliveries wait a lease at most. The cure is to pace new work, which N10 and R9 need too.
- **Cost:** none.
- **Test:** `TestBugW1...`, expected to fail.
