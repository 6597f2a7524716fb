# KC1: discarded mail under a legal hold filled both disks for good

**Fixed.** It came with K4's second fix.

- **Found by:** an independent test of the core and Sieve.
- **Showed:** with the peer stopped, a held account's rule discarded 140 MB, beside a `max_held_size` of 10 MiB. Both disks ended full, and stayed so.
- **Cause:** a side that is alone keeps such mail as deleted, and asked no limit. A hold then never lets it go.
- **Fix:** it is deferred once the account's deleted mail would pass half of `max_held_size`. All of it would let a stranger stop the account's wanted mail, even after the outage. After `declare-gone` it is taken, and not kept.
- **Cost:** such an account's discarded or only forwarded mail waits at the MTA for the peer.
- **Test:** `TestALoneSideKeepsOnlySoMuchDiscardedMail`.
