# L19: after a rename, a name's new owner could get the old owner's UIDVALIDITY

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** With an account from a pair that had lost a disk, the new owner's was lower, or the same.
- **Cause:** Only a removal noted how far the old owner's had got.
- **Fix:** The keeper notes that for a rename too, and the name is not given out before ([L13](L13-name-reused-while-apart.md)). For a rename by an earlier release it is asked when the name is wanted.
- **Cost:** As L13.
- **Test:** the tests marked `Bug L19` in `test/fleet` and `cmd/twinbox`.
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
