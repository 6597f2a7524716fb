# J39: a spare that was filled from a clone of the other side got in

**Fixed,** once both machines run 1.2.0.

- **Found by:** a test that was to show that [J38](J38-half-a-meeting-made-a-spare.md)'s fix let no spare in.
- **Showed:** a drill links a clone of b, witness and all, with an empty or restored a, and uses that. The real b accepted its meeting, and its deletions.
- **Cause:** the spare knew of a start of b's that b lacked, so b took itself for a snapshot.
- **Fix:** the spare also says where b's earlier runs ended. If b went further in any of them, there has been a fork, and the two refuse each other until an operator decides.
- **Wrong turn:** we narrowed that to b's present run, as it refused an honest side in seed 14838. One restart of b then let the drill in.
- **Cost:** a side that loses its witness while its peer is rolled back twice may need `admit`.
- **Tests:** `TestASpareThatWasFilledFromACloneIsRefused`, `TestASpareThatWasFilledFromACloneIsRefusedAfterARestart`.
