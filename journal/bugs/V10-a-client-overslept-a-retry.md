# V10: a client slept past the retry of an account that was set aside

**Fixed.** It cost a wait, and never a wrong answer. No release had it.

- **Found by:** [reading each wait for what time alone can change](../checks/after-the-known-bugs.md).
- **Showed:** an account is set aside for 8 s. Its waiting client was given no time to look again, so the retry came with the next sweep, up to 2 s later.
- **Cause:** while clients looked every 31 ms, their own step made the new bid. `nextLook` did not know that. The simulator can't see it: its clients still look all the time, so they make the bid, and the peer's answer wakes them.
- **Fix:** `nextLook` returns the time of the retry.
- **Test:** `TestACallLooksAgainWhenItsAccountIsNoLongerSetAside`.
