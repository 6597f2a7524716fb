# R10: starved sides did not link

**Fixed, but for [a limit](../../docs/limits.md#times-and-other-features).** They link, but when starved that badly they don't stay linked.

- **Found by:** the review of 101206c.
- **Showed:** two servers at nice 19, beside eight busy loops on one core, had no link after two minutes.
- **Cause:** a handshake began every 100 ms however many were under way, and each had a fixed 2 s. So had the greeting that follows.
- **Fix:** beyond three handshakes, only eight more begin in the time that one is given. That time doubles, up to 32 s, when one that has heard something runs out of it, and goes back once a link comes up quickly. Attempts that hear nothing change nothing, so a partition's end is noticed as soon as before. A side that is alone gives each greeting more time than the last that lapsed, up to three leases more; its clients don't wait for that.
- **Cost:** while the sides are apart, a stranger who stalls a handshake can stay connected for 32 s, and can slow our attempts to one in 4 s if three of them hang too.
- **Test:** the tests marked `Bug R10`, and `TestSidesThatAreAloneGiveEachGreetingMoreTime`.
- **Left:** in one run of the real case, the sides linked after 30 s and had caught up after 97 s. But each link ended within 8 s. With 0.2% of a core a process probably waits a whole lease for its turn, and its peer can't tell that from a frozen one. A longer `lease` keeps the link (`TestSidesThatRunOnlyNowAndThen...`).
- **Attack:** read, and its tests repeated under load; nothing broke.
