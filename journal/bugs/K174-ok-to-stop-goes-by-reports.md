# K174: `host ok-to-stop` knows nothing of a death in the last seconds

**A limit.**

- **Found by:** [the healer's design](../healer.md).
- **Showed:** for 2 to 3 s after one host's death, `host ok-to-stop` says yes for its peer.
- **Why no fix is possible:** the stop comes after the answer. A host that dies a second after a true yes leaves the pair just as one that died a second before it, and no answer can know of that.
  Waiting out a lease would only move the window, as the answer would again rest on news that is a lease old.
- **What bounds the harm:** a stop deletes nothing. The pair is down until either host is back.
