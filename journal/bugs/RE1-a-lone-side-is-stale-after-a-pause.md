# RE1: a side that is paused while alone answers from stale records as it wakes, though it can reach its peer

**Fixed.** Found by an independent test of a pair under load and faults.

- **Breaks:** D14: a side that was paused shows nothing of an account until that is current, if it can reach its peer. Through that it breaks D27, D44 and D46.
- **Shows:** side a is stopped, so b serves alone. Then b is paused, and a starts. On a, a user is locked, a guest's rights are revoked, and two messages arrive. Clients wait at b's ports, and b goes on.
  The locked user may send. The guest expunges the owner's mail, on both sides. A STATUS shows 0 of the 2 messages, and that look gives both new UIDs. The network is never cut, and all clocks count the pause.
  Under load it also showed after a partition that healed during the pause. There mail for `+Scans`, and a script's, went to the shared folder that used to have that name, as in RC5.
- **Cause:** `lease.wake` (internal/core/protocol/lease.go) notices the pause, but only puts off *becoming* alone. `Side.look` (side.go) never clears `alone` for it. So `Account.way` and `Roster.informed` admit everything at once.
- **1.1.0** has it too.
- **Fix:** after a pause or a suspend, a side [listens for its peer](../listening-after-a-pause.md) for a lease before it serves alone again. Starvation shortens the wait.
- **Cost:** a lone side's clients wait 2 s longer after each of those.
- **Test:** `TestALoneSideListensForItsPeerAfterAnAbsence` and its neighbours (`protocol`), and the simulator's check `Unheeding`.
