# R7: a stream that is stuck makes clients wait

**Open.**

- **Showed:** while TCP backs off on the connection for rounds alone, a client whose side has had a notice waits for all of that: 6 s, and 8 s at most.
- **Cause:** heartbeats have their own connection, so the link lives, and nothing acts on a stuck one before four leases.
- **Fix:** none is in the tree.
- **Tried:** a detour, of some 40 lines in `peer`. The sender keeps each frame until the peer has read it. After 2 s, if signals still come, it sends up to 16 KiB of them again beside the signals, and the receiver takes whichever copy comes first. This test passed, also with both ways stuck or 100 deliveries a second, and so did the guards Z4, Z9 and N10. The review's 64 KiB had ended narrow links.
  It was not kept. A client that went on to read the new message waited the same 6 s, as bodies have their own connections, and bodies can't go beside the signals without holding up the leases. So only a listing gained. For that, the reader of heartbeats would wait on the reader of rounds, and `holdUpAllButSignals` would no longer keep facts from crossing for over 2 s, which tests of K11 and R1 rest on.
  The other lead, to reset the link and make a new one at once, was not built. It costs a link, and new connections on a path that loses packets may take over a lease, which turns the wait into stale folders and new UIDs.
- **Cost:** none.
- **Test:** `TestBugR7...`, expected to fail.
- **Left:** all of it. A whole cure would dial one connection again while the link lives, and resume it at the byte that the peer has read.
