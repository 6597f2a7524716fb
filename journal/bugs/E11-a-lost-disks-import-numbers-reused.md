# E11: an import that was run again after a lost disk gave that disk's UIDs to other mail

**Fixed.**

- **Found by:** whoever made [the attack on the merge](../checks/attack-merge.md).
- **Showed:** in 5 of 12,000 [scratch imports](../checks/attack-merge.md). A folder's first batch never crossed. Home showed it alone, with new mail above it, and lost its disk. The next run took the same UIDVALIDITY,
  so a UID got a second message, or UIDNEXT fell. A later batch did the same if the source's UIDs went further than a jump.
- **Cause:** the jump goes by the survivor's views, which knew nothing of those numbers.
- **Fix:** before it shows any of the source's numbers, home announces their UIDVALIDITY and UIDNEXT in the name's fact, and waits until the peer has stored that (`merge/announce.go`).
  A jump starts above that UIDNEXT. A folder that only the lost disk had makes its jump when it is imported again. Its first batch keeps the source's UIDs even then, as no disk can have used those for other mail.
- **Cost:** one more round trip and sync for each folder that a run brings new mail to. A field in a name's fact (tag 49). Both sides need this build.
  If a disk is lost in a folder's first batch, its later batches get new UIDs, as they already did if it was lost in the second. So they do if a run broke off just after an announcement, and a disk was lost before the next.
- **Test:** the tests marked `Bug E11` in `merge`, which cuts the log at every line, and in `test/stories`, which cuts the link at every half round trip.
  A scratch driver on the same rig, with batches, cuts, clients on both sides and lost disks, found a wrong number in 5 of 400 histories without the announcement, and in none of 2,000 with it.
- **Attack:** imports of three batches from Dovecot, on real processes, beside the same on 2fa5c33: plain, repeated, broken off, with the peer down, wiped or on 101206c, across a restart, and with new mail during and after. UIDVALIDITY, UIDNEXT and the highest UID ended alike.
  One run of 36 with a peer on 101206c, wiped after the first batch, made the jump of a lost disk, so the later batches got new UIDs; none of 35 did on 2fa5c33. It did not recur, and why that loss counted as harmful is not known.
