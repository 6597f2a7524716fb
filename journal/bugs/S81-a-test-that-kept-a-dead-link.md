# S81: the test of shunning left a side with a dead link

**Fixed,** in the test. The server was right.

- **Showed:** `TestAShunnedProcessGetsNoLinkUntilItIsLetIn` gave up after 30 s, in 12 of 726 runs with 40 at once on three cores.
- **Cause:** side a waits for no answer to the connections that it dials. On busy cores it may have them all before it sees that side b has hung up on the first. `Next` then returns a link that ends at once.
  A server searches again, as it must for a peer that dies at that moment. The test didn't, so nobody answered side b any more.
- **Wrong guess:** that later errors hid `ErrShunned` from the test. They do replace it, but it is there for a seventh of the time or more.
- **Fix:** the test has side a search again when its link has ended. It now also asserts that side b has no link while it shuns. Its limits are the same. Under the same load 1,000 runs passed, and met 42 such links.

**The same fault:** `TestNoLinkFormsOnAPathThatDropsLargePackets` failed once under load, in "to b, which dials", with the same words: side a reported no trouble, and reset all of b's connections. It now searches again too. 150 runs passed, and met nine such links.
