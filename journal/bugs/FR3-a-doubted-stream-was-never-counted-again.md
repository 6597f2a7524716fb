# FR3: a former machine's stream was doubted once the survivor had moved, and stayed critical after its hand-over

**Fixed.**

- **Found by:** a random load on real hosts.
- **Showed:** a replaced host served on while cut off, and died after its peer had moved too. Its changes waited for `admit`. If it came back and handed all over, status still counted them as lacked.
- **Cause:** a disk that is newer than a stream can't tell it from a drill's. And a finding stood for as long as the stream didn't change.
- **Fix:** at a replacement, the sound disk notes the run in which the former machine last linked. Both sides hand those on at each meeting. A stream of that very run is judged as if the reader had been there, as a drill has a run of its own.
  A doubted stream is counted again every 30 s, or after a hundred times as long as that took.
- **Rejected:** to trust the machines that the pair's record calls former. A clone has the same number.
- **Left:** if that machine has restarted since it last linked, or a side of 1.3.0 saw it replaced, its stream is still doubted. Status is then critical, and [`admit --keep-changes`](K167-admit-took-only-a-streams-mail.md) takes all of it.
- **Test:** `TestAFormerMachinesStreamIsTakenByADiskThatIsNewerThanIt`, `TestAKeptStreamGoesOnceItsMachineHasHandedOver`.
