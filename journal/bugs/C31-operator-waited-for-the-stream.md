# C31: an operator's change waited for every other account's bodies

**Fixed**, before any release had it.

- **Found by:** [the attack on the watermark](../checks/attack-the-watermark.md).
- **Showed:** a change that must reach both disks, as an import's or a move's must, took 18.8 s: the rest of the pair's stream. Without the watermark it took 1 ms.
- **Cause and fix:** those of [C30](C30-renumbering-in-a-long-stream.md). Such a change waits until the account's mail is safe.
- **Test:** the one marked `Bug C31` (test/stories/catchup).
