# K88: a machine that had just been admitted took an old copy of its peer for sound

**Fixed,** once both sides run 1.2.0.

- **Found by:** seed 3300136162, in [a million seeds](../checks/a-million-seeds.md).
- **Showed:** side a was rolled back and admitted. Before the two had linked, b came back on an old copy, without its witness. Side a was rebuilt from that, though it had later mail, and status said OK.
- **Cause:** `Yield` has an admitted machine forget all that it knew of its peer, since [a drill's knowledge would make production old](../spares.md).
- **Fix:** it keeps its host's position in a field of its own, `AdmittedBy`. A peer that lacks that is old, so the meeting is a gap, and all mail is kept.
- **Cost:** status is then critical until `loss acknowledge`.
- **Test:** `TestAnAdmittedMachineNoticesThatItsHostIsOld`.
