# Q8: UIDs were used again after the side that had run `declare-gone` was lost

**Partly fixed.**

- **Found by:** whoever made [the attack on the operator's procedures](../checks/attack-operator.md).
- **Showed:** b was down, and a was told that it was gone. Then a's disk was lost, and b came back with its own. New mail got the UIDs that a had shown for other messages, under the same UIDVALIDITY. The command's prompt named that risk.
- **Cause:** a had jumped once, and b never heard of that. At the rebuild b jumped once too, to the same place.
- **Fix:** the witness counts the declarations since it was last clear, and the rebuild jumps once more for each.
- **Cost:** 16 million more UIDs in that case. New tags in the witness and the hello; both sides must be on this release.
- **Test:** `TestBugQ8...` (`cmd/twinbox`), and the simulator's `declareWrongly`, which now ends by losing that side's disk.
- **Left:** a's witness is lost too, so nobody knows of the jump. The test is expected to fail.
- **Tried, and undone:** to jump twice after every loss without a witness. That cured it, unless both sides had declared, and passed 27,000 of the simulator's seeds. But it changes the numbers after every ordinary
  replacement of a machine, which the scenarios in `merge/testdata/disks-*.txt` fix, and halves how many of those a folder can have under one UIDVALIDITY.
- **Attack:** read, with its tests run without the fix, where they fail. Nothing broke.
