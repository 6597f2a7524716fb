# Q8: UIDs were used again after the side that had run `declare-gone` was lost

**Fixed.**

- **Found by:** whoever made [the attack on the operator's procedures](../checks/attack-operator.md).
- **Showed:** b was down, and a was told that it was gone. Then a's disk was lost, and b came back with its own. New mail got the UIDs that a had shown for other messages, under the same UIDVALIDITY. The command's prompt named that risk.
- **Cause:** a had jumped once, and b never heard of that. At the rebuild b jumped once too, to the same place.
- **Fix:** the witness counts the declarations since it was last clear, and the rebuild jumps once more for each.
- **Cost:** 16 million more UIDs in that case. New tags in the witness and the hello; both sides must be on this release.
- **Test:** the tests marked `Bug Q8` (`cmd/twinbox`), and the simulator's `declareWrongly`, which now ends by losing that side's disk.
- **Attack:** that much was read, with its tests run without the fix, where they fail. Nothing broke.
- **The rest:** a's witness is lost too, so nobody knows of the jump. A loss with no witness now always ends two jumps up, also on a side that has declared, whose mail still keeps its UIDs.
  And a side makes no second declared jump until its witness has been clear, so two are enough. [How far to jump](../how-far-to-jump.md) has the sums.
- **Its cost:** a folder lasts 56 to 63 replaced machines under one UIDVALIDITY, not 127. UIDNEXT rises at the rebuild after `declare-gone`, so the two checks that it stayed now go by the UIDs themselves.
- **A wrong guess:** we had tried two jumps before, and undid that for its cost. A UID that names two messages is worse.
- **Left:** if both sides declare and one is lost, the other keeps UIDs that may lie below a UIDNEXT which the lost one showed. The lanes keep them from naming two messages. It is [a limit](../../docs/limits.md#5-several-losses-one-after-another):
  the survivor can't tell that from the usual case, in which `declare-gone` promises to keep them.
