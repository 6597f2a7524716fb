# S52: a reset in a rebuild hung the new side for good

**Fixed.**

- **Found by:** [the attack on snapshots](../checks/attack-snapshots.md), before they were released.
- **Showed:** the rebuild stood still, and the server could not stop.
- **Cause:** convoys belonged to the server. The sides can link again in a millisecond, so an account's next snapshot joined the convoy that had its last, which then locked it twice.
- **Fix:** convoys belong to their link, and lock their accounts in the order of names.
- **Test:** `TestALinkThatIsResetWhileAConvoyGathers`.
