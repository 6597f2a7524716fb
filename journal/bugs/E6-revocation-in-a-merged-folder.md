# E6: a revocation was lost if the peer had just merged or renamed its folder

**Fixed.**

- **Found by:** reading.
- **Showed:** by reading [U3](U3-merged-folders.md)'s fix, and then in a test. One side merged two folders of one name, and the link ended before the other heard of it. The owner shut a guest out there,
  in the folder that had given way. That got OK, and the guest read the merged folder for good. So he did after a RENAME of a new folder, if the peer had it but its confirmation was lost.
- **Cause:** revocations were carried over once, at the merge or the RENAME. A later one stayed with a folder that no longer existed.
- **Fix:** such a folder names its `Heir`. Each side repeats its revocations there, under their own stamps, as soon as it has both. So they beat a concurrent grant, and a later grant counts.
- **Cost:** a field in the folder's fact (tag 48). A merge by a peer of protocol 11 names no heir. If a merge is taken back, what was repeated meanwhile stays revoked.
  If both sides had created the name, and one renames its own, the other's stays a folder of its own and keeps its revocation to itself.
- **Test:** the tests marked `Bug E6` (`merge`), one of which tries 3,000 random histories; and the simulator's act `sharedTwins`, with a mutation. The judge now lets such a revocation beat a concurrent grant in the heir, unless its side knew that its folder stands on its own.
- **Attack:** twins with a revocation in one, on real processes, with 101206c or 2fa5c33 as either side. It held, but where 101206c leads and so makes the merge: that build still has U3. The races of the fix itself were only read beside an older peer.
