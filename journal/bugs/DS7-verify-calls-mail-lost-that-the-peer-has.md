# DS7: on a full side, `verify` calls mail lost that the peer has

**Fixed.** Rank 3. Found by an independent test of the fixes of disks, erasure and lapsed purges, at e22d8f97.

- **Promise:** D30 and D63: the operator is told the facts.
- **Shows:** Side b is full, and one of its bodies has rotted. Side a is linked, and has it whole. `verify` says "1 lost", and "the peer was away or has no good copy". `loss` sends the operator to a backup, or to `loss acknowledge`. All that is needed is room: it then heals by itself.
- **Cause:** `scrubPass.findings` (repair/scrub_pass.go) adds `Damaged` to `Lost`, and `judgeVerified` knows only those two reasons.
- **Earlier builds:** 1.1.0 and 2b23a2a5 have it too.
- **Fix:** on a linked side that takes no bodies, damaged ones count as `unrepaired_bodies`, and not as lost. `verify` says to make room, and to give up neither disk. `loss` says that damaged mail is repaired from the peer.
  Both still exit with 2, as damage is left.
- **Rejected:** repairing into the reserve. One lost file would take all of it, and users could then delete nothing by a move to Trash ([ST9](ST9-a-full-side-refused-a-move-to-trash.md)).
- **Cost:** one more field in `verify --json`.
- **Test:** `TestAFullSideCallsNothingLostThatItOnlyHasNoRoomToRepair`.
