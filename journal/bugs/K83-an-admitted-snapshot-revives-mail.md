# K83: admitting a snapshot from an earlier outage brings back deleted mail

**Fixed.** No mail was lost.

- **Found by:** seed 4013 of the simulator, in [a run of the mutations](../checks/a-million-seeds.md). It fails at 03097b4c too. Real processes did the same. 50b7ed17, which refuses nobody, rebuilt that snapshot and brought nothing back.
- **Showed:** side b's machine was copied while it served clients alone. It served alone in eight more outages, and users deleted mail. It was then rolled back with its witness,
  refused before any client had used it, and admitted. Three deleted messages came back.
- **Cause:** the snapshot has a use on record, and its peer remembers only the last eight (`maxUses`), so it takes that one for new. A new use in a run that the peer has linked with
  is what a snapshot with its memory shows, whose log can't be trusted. So `MayHaveMoreThan` has it offer all its mail, and the peer takes whatever it lacks.
  In seed 3003001903 there was no such run of outages: the peer had never stored that use, which a later meeting had cleared on the side itself.
- **Fix:** from what is on record the two can't be told apart, so neither is guessed. If the use is from an earlier run, and nothing else says that the machine has another past (`MayOnlyLagBehind`),
  it first offers its log, whose unheard mail is filed. Whatever else the peer lacks waits in the quarantine that disks of format 4 already had.
  The price: a snapshot with its memory that took mail, served a client and was then restarted can have only copies there, until the operator releases them. Status warns of that.
- **Not built:** a longer list would only make it rarer. Remembering the last use that was dropped would miss seed 3003001903, and a resumed snapshot's use can lie below it, which would lose mail.
- **Limit:** a snapshot with its memory that is still running, or a machine that has been linked elsewhere, has all its mail filed, as before.
- **A false pass:** both seeds first passed because the simulator's worker filed the quarantine as new mail, which no real worker does. Its operator now discards it, so an only copy in there would count as lost.
- **Tests:** `TestAdmittingASnapshotFromAnEarlierOutageRevivesNoMail`, `TestAnAdmittedSnapshotOfAForgottenOutageShowsNoDeletedMail` on real processes, and `TestASnapshotsMailIsDoubtfulOnlyOnceItHasBeenRestarted`.
