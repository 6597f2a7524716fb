# DD5: in a rebuild, each delivery to a large account did a slice of that work

**Fixed.**

- **Found by:** tracing [the healing of ten million messages](../healing-measured.md#a-pair-of-ten-million-messages), with one account on real processes.
- **Showed:** an account of 1.2 million messages got about 110 deliveries a second on each side. While the survivor retold it, they waited up to 3 s there, and the new side refused 668.
- **Cause:** any step ended with the next slice of the rebuild: a delivery's, and that of each question about scripts. Once those came faster than slices ended, their queue grew until the last slice.
- **Fix:** while a worker goes on with the slices, other steps do none. The longest wait is then 0.5 s, and none is refused (one run each, on busy cores). See [the decision](../a-rebuild-in-slices.md#a-busy-account).
- **Left:** the healing itself has not been run again, so this is only the likely cause of its 66 s. The slices of a join and of a verdict are still done by any step.
- **Test:** `TestAClientsStepDoesNoSliceOfARebuild`.
