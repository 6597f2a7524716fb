# LG12: a stand-in whose address is reloaded stops being the registrar at the next restart of one side

**Fixed.**

- **Found by:** an independent test of a lone pair that loses a disk or a machine.
- **Showed:** after a reload of `stand_in` on both sides, and a restart of one, the pair had no registrar, and a lost machine left a gap of 33 million.
- **Cause:** each offer kept the name that it had at the start, while its client moved.
- **Fix:** the name follows the address. A side whose offers differ from its last hello's ends the link within 5 s, and the sides meet again at once. No term begins under a former name, so a reload on one side only leaves the pair with no registrar, which status says, and not with two.
- **Test:** `TestTheRegistrarFollowsAReloadedAddress`.
