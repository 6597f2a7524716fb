# R1: a linked side showed a stale folder, and that look renumbered mail

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** after a partition or a planned restart, an account whose records took over a second to cross was shown without the peer's mail, which the join then promoted.
- **Cause:** a side that had been alone gave a join one second, and then showed its own view (the stances Alone and Contested). The simulator's judge excused every such look.
- **Fix:** a side shows its own view only with no link. Both stances are gone, with the time-out and all that served them. A peer that can't bid [says goodbye](Z12-peer-whose-reads-hang.md). A link that has matured also ends the silence, so a reset in a catch-up costs a wait and not a stale look. The judge excuses only a side with no link.
- **Cost:** the owner of an account waits for all its records to cross (limit 4), and up to a lease more if that link breaks. An account that is set aside is refused as soon as there is a link.
- **Test:** the tests marked `Bug R1`, `TestALinkedSideShowsThePeersMailThoughTheJoinTakesTwoSeconds`, `TestALinkThatIsResetInACatchUpLeavesNobodyAlone`, and the mutation "no view of our own on a link".
- **Left:** a side that is alone still serves while the sides greet each other, and at once if a link dies in its first half second. It is not linked then.
- **Attack:** held, in every `twinlab scenario` and in test/faults. The one stale folder that was found came of [Z12's fix](Z12-peer-whose-reads-hang.md).
