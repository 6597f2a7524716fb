# P5: a linked side showed a folder without its peer's mail

**Fixed.** It is [R1](R1-own-view-on-a-link.md). `TestALinkedSideShowsThePeersMailThoughTheJoinTakesTwoSeconds` shows it.

- **Found by:** the review of 101206c.
