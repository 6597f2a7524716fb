# L49: near the limit on files, a client is evicted before it has spoken

**Fixed**, at the second attempt.

- **Found by:** `twinlab bench herd --sessions 19000 --cores 8 --scheme PLAIN`, which ended in "opening sessions: EOF" in two runs of three on 32 cores.
- **Showed:** with under 400 files left and over 100 clients logging in, one that had not yet sent its TLS hello was closed, though all of them fitted.
- **Cause:** eviction began ahead of the need, as one who is evicted takes a moment to go. Those who wait for the server go to the back of the line, so the first was only a hundred or two connections old. The faster the logins, the less time that is.
- **The first fix** gave a stranger 2 s while 100 files were left. With `--event restart` the benchmark still lost about its 18,716th client, in two runs of three. There the connections that had delivered the mail are still open,
  and with 256 logins under way fewer than 100 files were left. A crowd from one address got no grace at all, and lost even those who were waiting for the server.
- **Fix:** while any file is free, only a stranger who has been silent for 2 s is evicted. When none is, a newcomer evicts one and waits for its file, where it used to be closed as well.
  That one is the first for whom the server is waiting, or else the newest from an address that has more than four.
- **Cost:** on a server with no file left, connections are accepted one eviction at a time.
- **Test:** `TestACrowdThatJustFitsLosesNobody`, with 160 files, and `TestWhoIsEvictedForAFile`.
