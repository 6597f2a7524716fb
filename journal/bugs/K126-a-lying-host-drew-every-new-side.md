# K126: a stolen host could draw every new side, by lying about its room

**Fixed.**

- **Found by:** [an attack on the keys of hosts](../checks/attack-hosts-keys.md).
- **Showed:** a host that says that it is huge and empty was given every new pair: 200 keys of 200.
- **Cause:** placement went by each host's own word on its room, its seeds and its site.
- **Fix:** a host's site and size are those that it joined with, which only the token changes. A host that has been given over twice its share of its site's keys is passed over. See [the decision](../hosts-keys.md#a-host-that-lies).
- **Left:** until it is revoked, a stolen host still gets up to that much, and can choose among the pairs that need a side. A thief of the token can join hosts.
- **Test:** `TestAHostThatLiesAboutItsRoomGetsNoMoreThanTwiceItsShare`, `TestOnlyTheTokenChangesAHostsSite`.
