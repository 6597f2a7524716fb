# F1: in a fleet, `account add` could give out a key that a renamed account had

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** Remove, add, rename, restore, remove, add: two accounts had one mailbox, or the keeper erased the live one.
- **Cause:** A key that was renamed away was only in the name's place, which a restore overwrote.
- **Fix:** A rename records a departure for good ([F2](F2-keys-after-joining-a-fleet.md)); for earlier renames the keys under `renamed/` count. The keeper never gets a key that the share has ([L8](L8-refused-directory-erases.md)).
- **Cost:** Format: as F2.
- **Test:** the tests marked `Bug F1` in `test/fleet` and `directory`.
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
