# GV3: with the stand-in down, a planned change of disk deferred forwarded mail for a day

**Fixed.**

- **Found by:** an independent attack on the guard, on real processes.
- **Showed:** both sides answered 451, though the witness was clear.
- **Cause:** [the guard](../unread-changes.md) counted every new birth but a retired side's successor.
- **Fix:** it counts none for a disk whose witness knows that it owed its peer nothing. To take a stand-in out needs only a reload.
- **Left:** a pair that changed a disk under 1.3.0 counts that as unread, until both sides have read their stand-ins once.
- **Test:** `TestADiskThatOwedItsPeerNothingIsReplacedWithNoGuard`.
