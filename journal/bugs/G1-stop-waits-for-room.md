# G1: a stop never ended while a command waited for room on the disk

**Fixed.**

- **Found by:** whoever made [the attack on storage](../checks/attack-storage.md).
- **Showed:** on a full tmpfs, with a large STORE under way, the server still ran a minute after SIGTERM.
- **Cause:** a command whose change waits for its sync can't be cut off, and only the closing of the data folder had a limit.
- **Fix:** the whole stop has one, of 25 s. The server then exits with an error, which says that mail may be on its disk only.
- **Cost:** none: the shipped unit killed it after 30 s.
- **Test:** the tests marked `Bug G1` in cmd/twinbox, which needs root.
- **Attack:** after the limit, the stop still waited without one for Postfix's requests and for a fleet's work, as did an exit for a failure. Now it doesn't wait for Postfix a second time, and the fleet's work has what is left of the 25 s, or 2 s if that is more. `TestAStopEndsThoughALoginFromPostfixHangs`, and the tests marked `Bug G1` in test/fleet. The exit for a failure has no test of this.
