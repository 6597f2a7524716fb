# WA1: a rebuild from a snapshot dropped an old disk's flags on rescued mail

**Fixed.** No mail was lost or doubled.

- **Found by:** the simulator's rehearsal of rebuilds, in seed 1450, once [L72](L72-a-slow-peer-in-a-catch-up.md)'s fix had changed its timing. No lead is ceded in that run.
- **Showed:** a moves a message that b deletes, and the move crosses. a flags it, is backed up, and loses its disk, so b rescues the message.
  When the backup is restored, a rebuild through the log gave the copy those flags, `\Deleted` too, and one from a snapshot gave it none.
- **Cause:** the old disk rescues its own fact when it gets the tombstone, unless the copy is there already. The log brings the tombstone first, and a snapshot the copy.
- **Fix:** the flags are merged in either order (`flagRescued`).
- **First try:** all of them. The judge refused that: the user had since taken `\Deleted` off the copy, and the old disk's clock was ahead. So that mark now stays behind, in both orders.
- **Test:** `TestARescuedCopyGetsAnOldDisksFlagsInEitherOrder`. It has not been shown on real processes.
