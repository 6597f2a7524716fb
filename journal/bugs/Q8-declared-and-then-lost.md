# Q8: UIDs were used again after the side that had run `declare-gone` was lost

**Partly fixed.**

- **Showed:** b was down, and a was told that it was gone. Then a's disk was lost, and b came back with its own. New mail got the UIDs that a had shown for other messages, under the same UIDVALIDITY. The command's prompt named that risk.
- **Cause:** a had jumped once, and b never heard of that. At the rebuild b jumped once too, to the same place.
- **Fix:** the witness counts the declarations since it was last clear, and the rebuild jumps once more for each. Without a witness that can say, it jumps once more in any case, unless the side that is left has declared too.
- **Cost:** for a lost machine that was not declared gone, UIDs jump by 33 million and not 16, of 4,294. New tags in the witness and the hello; both sides must be on this release.
- **Test:** `TestBugQ8...` (`cmd/twinbox`), and the simulator's `declareWrongly`, which now ends by losing that side's disk.
- **Left:** each side is told that the other is gone, and one machine is then lost, witness and all, before they meet. The test is expected to fail. The side that is left is then in just the state of a true declaration,
  after which it must keep the UIDs that it has shown, and the lost one has shown the same.
