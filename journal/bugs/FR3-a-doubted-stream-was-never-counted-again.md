# FR3: a former machine's stream was doubted once the survivor had moved, and stayed critical after its hand-over

**Partly fixed.** Rank 2. Status tells of it, but the mail doesn't come back by itself.

- **You see:** Recent changes are missing, and status is critical and names `admit`.
- **When:** A replaced host served on while cut off, and died after its peer had moved too.
- **What to do:** Run `twinbox admit --keep-changes`.
- **Found by:** a random load on real hosts.
- **Showed:** its flags and deletions could not be had. If the machine came back and handed all over, status still counted its changes as lacked.
- **Cause:** a disk that is newer than a stream can't tell it from a drill's. And a finding stood for as long as the stream didn't change.
- **Fix:** [`admit --keep-changes`](K167-admit-took-only-a-streams-mail.md) takes all of it. A doubted stream is counted again every 30 s, or after a hundred times as long as that took.
- **Left:** if that machine never returns, it takes that command. Status is critical, and nothing is destroyed meanwhile.
- **Test:** `TestAKeptStreamGoesOnceItsMachineHasHandedOver`. Its script in test/known requires that the mail comes back, and is expected to fail.
