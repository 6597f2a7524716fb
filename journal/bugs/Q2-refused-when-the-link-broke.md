# Q2: a client that had waited long on a link was refused when that link broke

**Fixed.**

- **Found by:** whoever ran [the check of the promises](../checks/after-the-first-fixes.md).
- **Showed:** `test/check`, seed 115 (`-lease 500ms -accounts 1 -bulk`, with `slow-join`), broke D15. A STATUS waited 3.8 s for its account's records, and got `NO [UNAVAILABLE]` 10 ms after the next cut, on a healthy side.
- **Cause:** a client is refused after 7.5 leases if only the peer's return can help it. Time on a link counted too, and since [R1](R1-own-view-on-a-link.md) that can be long. A side needs up to a lease after a break to go on alone.
- **Fix:** only time with no link, or in an account that is set aside, counts.
- **Cost:** on a side that can't serve alone, such a client hears its `NO` up to 15 s later.
- **Test:** the tests marked `Bug Q2` (`stories`).
- **Attack:** breaks that were each too short for the side to go on alone still added up, to a `NO` after 31 s of flapping. Now each link starts that count again, if the side could serve the account alone (`TestShortBreaks...`).
