# FG1: a healthy side refused mail and logins while its link flapped

**Fixed.** It came with [the gate](../accounts-gate.md).

- **Found by:** a review of 43dbbf6a's promises under faults.
- **Showed:** RCPT got 451, and LOGIN `NO [UNAVAILABLE]`, for accounts that had never changed.
- **Cause:** each new link made a side uninformed until its round. If the link ended first, lookups gave up after 2.5 s, and the side needs up to 2.9 s to become alone.
- **Fix:** a side that has stayed up goes by its own line as soon as that link ends, or when the time is over and the lease has run out. It did so before the link, and will once it is alone.
  A side that was down or paused still waits, and so does a name of which the peer has said that it has news. A peer that keeps its lease and doesn't answer still means "try later".
- **A second reading:** with a `peer.lease` of over 2.5 s, a new link that fell silent still had its lease when the time was over. A lookup now waits for the lease and half a second. A fake clock shows that.
  On real servers, a link that stuttered twice for 1.9 s, and one that was silent for 5 s, refused nothing.
- **Test:** `TestASideThatStayedUpAnswersInTime`, `TestASideOutwaitsTheLeaseOfANewLinkThatIsSilent`.
