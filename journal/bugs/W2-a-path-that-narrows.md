# W2: a path that suddenly narrows a hundredfold can end the link

**A limit:** see [the promises](../../docs/promises.md).

- **Found by:** whoever made [the attack on the link](../checks/attack-link.md).
- **Showed:** random bursts on narrow links with one queue. 880 runs on a path that had never been seen to be wide ended no link. Of 523 in which two thirds had first carried 2 or 4 MB/s, 24 did: all but one at 16 KB/s, and all with a round trip of 100 ms or more. The sides then serve apart, which can cost new UIDs.
- **Cause:** bodies are pushed by what the path last carried: a round trip and a quarter of a second's worth. At 16 KB/s that is a queue of over 30 s, which is the longest reprieve ([N10](N10-a-burst-ends-a-narrow-link.md)).
  Five of the eight runs that were repeated passed once the test's connections held more than 16 writes each. With that few, heartbeats stop while keepalives still come, which passes for a stuck connection.
- **Fix:** none was built. A sender learns that the path has narrowed only after it has sent. To keep within 30 s at 16 KB/s it could have 480 KB in flight, so a long, wide link would carry a few MB/s of new mail.
  A longer reprieve would keep the link, but every client on both sides would wait for the whole queue, a minute or more, where a partition costs them 2 s.
- **Cost:** none.
- **Test:** `TestAPathThatHasNarrowedAHundredfoldIsSoonLinkedAgain`.
- **Left:** all of it. Nothing is lost, and the next link measures the path afresh.
