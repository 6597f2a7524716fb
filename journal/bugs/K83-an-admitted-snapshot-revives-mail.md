# K83: admitting a snapshot from an earlier outage brings back deleted mail

**Open.** No mail is lost.

- **Found by:** seed 4013 of the simulator, in [a run of the mutations](../checks/a-million-seeds.md). It fails at 03097b4c too. It was not tried on real processes.
- **Showed:** side b's machine was copied while it served clients alone. It served alone in eight more outages, and users deleted mail. It was then rolled back with its witness,
  refused before any client had used it, and admitted. Three deleted messages came back.
- **Cause:** the snapshot has a use on record, and its peer remembers only the last eight (`maxUses`), so it takes that one for new. A new use in a run that the peer has linked with
  is what a snapshot with its memory shows, whose log can't be trusted. So `MayHaveMoreThan` has it offer all its mail, and the peer takes whatever it lacks.
  In seed 3003001903 there was no such run of outages: the peer had never stored that use, which a later meeting had cleared on the side itself.
- **Why it is open:** from what is on record the two can't be told apart, and the other guess would lose mail. A longer list would only make it rarer.
  The peer could instead remember, for each run, the last use that it has dropped. But a resumed snapshot's use can lie below that too.
- **Test:** `TestAdmittingASnapshotFromAnEarlierOutageRevivesNoMail`. The judge does not excuse it, so other seeds fail in this way. Their replays have the line `OFFERS ALL ITS MAIL`.
