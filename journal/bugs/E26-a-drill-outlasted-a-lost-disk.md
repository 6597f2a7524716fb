# E26: a spare's deletions counted if production lost disks after the drill

**Fixed.**

- **Found by:** a throwaway variant of [the random histories](../spares.md#a-snapshot-or-the-original-of-a-clone), in which production keeps its machines and loses disks.
- **Showed**, in 24,268 histories of each kind:
  - 561: production met with no sound disk. It then took any serving machine from before that gap for a replaced one, and had it hand over its log, deletions and all.
  - 3,541: a used clone lost its witness, and its original had got a new disk with no change to its mail since the copy. The clone was then linked as an unused backup.
- **Cause:** a gap may lose the record of a replacement, so none was asked for. And a rebuild records only the lost disk's last change, which such a clone has too.
- **Fix:** a used machine is retired only if it is on record as replaced. Any other stands by, and `admit` takes its mail. And a use that was set aside is held against the runs of the peer's machine too.
- **Cost:** a real machine whose replacement a gap has lost needs `admit`, if it has served clients alone.
- **Left:** an unused spare from before a gap is still retired. It hands over its mail, and has served nobody alone.
- **Test:** two cases of `TestWhichMachinesASoundSideLinksWith`, and `TestADrillDeletesNothingThoughProductionHasLostBothDisksSince` (real processes).
- **Attack:** a clone of a stopped side still got in: [E40](E40-a-clone-of-a-stopped-side.md).
