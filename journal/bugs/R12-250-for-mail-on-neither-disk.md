# R12: a 250 for mail that both sides knew to be on neither disk

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a side whose disk took writes but could not read them back acknowledged a 3 MB message beside a peer that kept up. Replacing that disk lost it.
- **Cause:** the peer was told that there was no copy, took the message off its list of lacking bodies, and so confirmed it as held.
- **Fix:** before it answers, a side that has met any damage checks that it still holds the body. If not, a delivery gets a 451, for each recipient, and the retry supplies the body. An APPEND gets BYE, since its message has been recorded.
- **Cost:** one more lookup for each new message, once a server has found damage.
- **Test:** both tests marked `Bug R12`.
- **Left:** if the peer asks for the body more than 250 ms late, the answer has gone by then. That is mail on one disk (limit 1).
- **Attack:** broken twice, and fixed. The MTA's retry on the same side got a 250 for the same unreadable body, as the peer no longer asked for it: now the peer is told to fetch it, and this side reads it back. An import succeeded with its mail on neither disk: now an import, restore or move reads each body back before it records it, and an import or move fails if the peer finds one lost. That costs them one more read and hash of each body. Tests: `TestARetry...`, `TestAnImport...`.
