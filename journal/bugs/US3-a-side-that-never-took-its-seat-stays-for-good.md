# US3: a side that never took its seat is refused for good, and never wiped

**Fixed.**

- **Found by:** an independent run of a fleet of hosts, by the manual.
- **Showed:** a host lost power just as its seed became a side. It came back to a pair that had been healed elsewhere. Its copy was refused for good, and `fleet rotate-keys` waited for it.
- **Cause:** a seed names its pair, so the machine did not count as unused. It had never registered, so it was not former either.
- **Fix:** a side that has yet to meet a peer, and whose disk is a seed, counts as that seed. It is wiped once the pair is safe, and kept if its source has been lost since.
- **Test:** `TestASeedThatNeverTookItsSeatIsWipedUnlessItsSourceIsLost`, for the healer's part.
