# J4: the Junk hook never heard of mail whose bytes only the peer had

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** a message whose copy had rotted was moved to Junk. The call was dropped after five tries, though the peer's copy was sound. By reading, the same went for any move on a side that was still fetching bodies.
- **Cause:** the hook read only its own disk.
- **Fix:** it reads through to the peer, as a client does, and waits while that is away.
- **Cost:** calls are made in order, so the later ones wait too.
- **Test:** the tests marked `Bug J4` (test/clients).
- **Attack:** a call for mail that had been deleted and collected held up all later ones for as long as the peer was away. It is dropped again, as it was before.
  That also dropped every waiting call after a disk swap, if the peer was away for 2 s. A disk that may be old or empty now waits (`TestACallOutlivesADiskSwap...`).
