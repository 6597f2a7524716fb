# HS2: status was OK while the directory had a replaced machine's address

**Fixed.** Rank 2. Found by a review of 43dbbf6a.

- **Showed:** side b was replaced at a new address, and status said OK. A planned stop of side a then took the pair offline.
- **Cause:** status asked one side, and that asked its peer over the link. Routers use the directory's addresses.
- **Fix:** each side [checks its own addresses there](../what-a-level-is-for.md#the-routers-path), and a fleet's status calls both sides as a router does.
- **Test:** `TestStatusWarnsOfAnAddressThatDoesNotLeadToItsSide`.
