# R21: a planned stop handed over no bodies on a copy-only link

**Fixed.**

- **Found by:** [the attack on copy-only links](../checks/attack-copy-only-links.md).
- **Showed:** a message that came just before the stop was hidden on the peer until the side was back. 50b7ed17 handed it over on a lossy link.
- **Cause:** the stop looked only for a full link, and a copy-only one answered no calls.
- **Fix:** it answers the call that has the peer fetch new bodies, and no other. The stop then waits for its changes to be stored, within the same 15 s.
- **Test:** `TestAStopHandsOverNewMailOnACopyOnlyLink`.
- **Left:** the call names only the last 30 s of mail. All since the sides parted could be 512 KiB of ids, which might itself not cross in time. The stop still warns of mail on this disk only, as copied mail stays in the queue.
