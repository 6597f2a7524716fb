# L49: near the limit on files, a client is evicted before it has spoken

**Fixed.**

- **Found by:** `twinlab bench herd --sessions 19000 --cores 8 --scheme PLAIN`, which ended in "opening sessions: EOF" in two runs of three on 32 cores.
- **Showed:** with under 400 files left and over 100 clients logging in, one that had not yet sent its TLS hello was closed.
- **Cause:** each new connection then evicts the first stranger in line, and those who wait for the server go to the back. So the first was not the oldest. It was only a hundred or two connections old, and the faster the logins, the less time that is.
- **How we knew:** three cores did not show it. With one client in twenty pausing for 0.7 s before its hello, the same run lost client 18,540, which was one of those. With the fix it lost none.
- **Fix:** while 100 files are left, a stranger whose address has only a few connections gets 2 s. Below that a flood must not take the last files, so it gets none, as before.
- **Test:** `TestANewcomerGetsTimeToSpeakWhileThereAreFilesToSpare`.
