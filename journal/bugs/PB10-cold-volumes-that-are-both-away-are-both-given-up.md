# PB10: cold volumes that were both away were both given up, and all old mail was hidden and renumbered

**Fixed.**

- **Found by:** an independent test of other projects' bug reports against this one.
- **Showed:** with both sides' cold volumes away for `volume_grace`, INBOX had none of its old mail, which returned under new UIDs.
- **Cause:** `Absence.Fate` didn't ask whether the peer lacks a volume too.
- **Fix:** a side with a missing volume asks its peer. While that has one missing, or one still to refill, ours doesn't die. It is `only_copy`, as [beside a rebuild](VT5-a-volume-dies-beside-a-peer-that-is-being-rebuilt.md). See [the decision](../away-is-not-gone.md).
- **Cost:** if each side really loses a volume within one grace and refill, the operator must run `twinbox volume accept`. A 1.3.0 peer is not asked.
- **Test:** `TestVolumesThatAreAwayOnBothSidesCostNoUID`.
