# G3: a disk that couldn't read back a large message called it lost on both sides

**Fixed.**

- **Found by:** whoever made [the attack on storage](../checks/attack-storage.md).
- **Showed:** a side whose reads failed was sent a body of over 2 MB. Both sides hid the message, the one with the only sound copy counted nothing as on one disk, and `twinbox loss acknowledge` deleted it.
- **Cause:** such a body is written first, and then read back and compared with its id. Any failure of that passed for the peer's answer that it has no sound copy.
- **Fix:** a read that fails, or a wrong checksum, is this side's fault, as the peer has just tested those. It is logged, and the body is fetched again. Only wrong bytes with right checksums count against the peer.
- **Cost:** none. The body crosses again and again until the disk works, as when it can't be written.
- **Test:** the tests marked `Bug G3` (`stories`, `body`).
- **Attack:** it held in [G5](G5-hidden-for-good.md)'s random stories. In one, `verify` did not end while a side couldn't read a large body back. See [G9](G9-scrub-chased-its-repairs.md) too.
