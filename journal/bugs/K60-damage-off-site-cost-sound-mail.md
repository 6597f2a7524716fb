# K60: damage to one object of the off-site copy cost mail that was sound

**Fixed.**

- **Found by:** `TestDamageIsFoundAndMended`, under the race detector. It was never released.
- **Showed:** a second `backup --check` called the copy sound before the follower had made up for a damaged catalog, and `restore account` then found none of that catalog's mail.
- **Cause:** an account's bodies were found only through the catalogs. Of the same kind: `restore server` dropped a whole pack for one flipped bit, and so did `restore account` once a check had noted it.
- **Fix:** `restore account` reads any pack of its moment that no catalog lists. Both pick the sound records out of a damaged pack.
- **The ends of an encrypted pack:** age opens a file for random reads only if its header and its last 64 KiB are sound, so damage there cost all 16 MiB.
  The catalog now has a second copy of the header, and a pack whose end is damaged or cut off is read from its start.
  Sealing each pack in pieces was rejected: 1.1.0 and the age program could not have opened it, and old packs would have gained nothing.
- **Cost:** about 200 bytes in a catalog for each encrypted pack of over 64 KiB, or 1,700 with a post-quantum key.
- **Left:** a pack that 1.1.0 wrote has only its own header. One that is damaged at its end and elsewhere too is read up to the first damage.
- **Tests:** `TestDamageThatNobodyMendsCostsOnlyTheMailThatItTouches`, `TestDamageToAnEndOfAnEncryptedPackCostsOnlyTheMailThere`.
