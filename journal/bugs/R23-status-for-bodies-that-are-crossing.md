# R23: status said "bring the peer back" of bodies that were only crossing

**Fixed.**

- **Found by:** [the attack on copy-only links](../checks/attack-copy-only-links.md).
- **Showed:** that advice on a copy-only link, whose peer was running.
- **Cause:** it asked only whether the sides were linked.
- **Fix:** it says that they are still crossing, and to repair the network.
- **Test:** a row of `TestJudge`.
