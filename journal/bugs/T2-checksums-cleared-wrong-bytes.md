# T2: a copy that was known to have the wrong bytes passed for sound again

**Fixed.**

- **Found by:** whoever made [the attack on storage](../checks/attack-storage.md).
- **Showed:** one block of a body was replaced by another's, as by a misdirected write or bad memory, so its checksums were right. The scrub found that. Collection or an export then cleared the mark, and the wrong bytes were served. A retry or a restore that brought the right bytes was dropped as a duplicate.
- **Cause:** any test that passed cleared the mark, and most test only the checksums.
- **Fix:** a marked copy is always compared with its id. It is not offered to the peer, which takes an offer on its checksums.
- **Cost:** none for sound copies.
- **Test:** the tests marked `Bug T2` (`body`).
- **Attack:** a mark that the scrub set while collection was copying the body was left behind, and the wrong bytes were served. It now moves with the copy.
  If the verdict came just after the move, it marked nothing, and the scrub counted a repair. The new copy is now tested too. And a marked copy that had moved kept its space after its repair, until the next scrub.
  A client that opened a marked copy just as its repair landed was served the old bytes. And an ENVELOPE or the like that had been made from those outlived the repair. All fixed, with a test each. A second reader found nothing in those repairs, or in the order of their locks.
