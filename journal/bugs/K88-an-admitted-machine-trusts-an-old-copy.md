# K88: a machine that has just been admitted takes an old copy of its peer for sound

**Open.** Mail leaves its folders, and status says OK. `twinbox undelete` brings it back, for as long as `keep_deleted` allows.

- **Found by:** seed 3300136162, in [the release's seeds](../checks/a-million-seeds.md). It fails at 03097b4c too. 50b7ed17 has no `admit`.
- **Showed:** side a was rolled back and admitted. Before the two had linked, which takes about half a second, side b was lost with its witness. It came back on an old copy of its data folder.
  Side a was rebuilt from that, though it had later mail.
- **Cause:** `Yield` has an admitted machine forget all that it knew of its peer, since [a drill's knowledge would make production old](../spares.md). Until the next meeting, only b's witness can tell that b's disk is old.
- **On real processes**, with side b killed as soon as side a had logged its admission:

| side b comes back with | status | the message that only side a has |
| --- | --- | --- |
| a copy of its folder, and no witness | OK | in no folder; `twinbox undelete` on side a returns it |
| that copy, and its witness | critical: no sound disk | not looked at |
| `twinbox restore server`, and no witness | critical: no sound disk | not looked at |
| that copy, no witness, and nobody admitted | OK | kept |

- **Why it is open:** it was found after the release's code was frozen. The admitted machine could keep the position that its host showed at the visit. That must be a synced one, or a mere crash would leave the pair
  with no sound disk. And the rules for spares read any known position as a past meeting, so it needs a field of its own. Nothing was built.
- **Test:** `TestAnAdmittedMachineNoticesThatItsHostIsOld`.
