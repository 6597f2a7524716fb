# N6: COPY and EXPUNGE twice, or between accounts, lost old mail with one disk

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** as [U10](U10-deletion-overtakes-copy.md), in three more ways. The third lost a renamed Sieve script.
- **Cause:** a middle copy that has been deleted never crosses, but its original's deletion did. Two accounts' logs cross separately. Notes travelled as they are now.
- **Fix:** copying a copy that the peer lacks logs its originals' deletions again, and they cross there. A COPY to another account that the peer has yet to store leaves a handoff,
  as a MOVE does, which files the copy if its own log was lost. A handoff ends only once any deletion of its copy is stored too. A script's line takes all scripts along.
- **Cost:** up to 64 more lines for a copy of a copy. A longer chain that the peer has yet to store gets `NO [LIMIT]`; copies that were expunged before they could be sent don't count. There is one handoff for each message copied between accounts while apart. Such a copy's tombstone is kept as a delivery's is.
  A lagging peer may show an original until its deletion's second line has come.
- **Test:** the tests marked `Bug N6` (`stories`, `merge`), which cut the log at every line.
- **Left:** a client that itself fetches and APPENDs to another account gets no handoff, as the server can't know that it is a copy. That is new mail on one disk.
- **Attack:** a message that was copied and expunged 64 times in an outage could not be copied again. That is fixed. The order held in 40,000 random histories that were cut at every line, and copies that the peer files from their handoffs merge with the real ones.
  The refusal came back with [E2](E2-flag-behind-a-lost-deletion.md)'s longer chain, once the account had been closed and opened. A tombstone now remembers that its message was never sent (tag 22).
- **Upgrade:** a peer of protocol 11 would take such a handoff for a MOVE's, and file the copy again. So none is made until the sides have met with both on protocol 12 (`Disk.PeerCovers`). Those that are already in the log are not sent to a peer that has gone back to it. That hazard was found by reading. The meeting and the sending have tests, but not beside that build.
