# TC2: a clone that met an empty machine unseated the real peer

**Fixed.** The pair's record was in no release.

- **Found by:** [an independent test](../checks/wiping-seeds-and-the-record.md) on real processes. With registered addresses, the clone found the real peer and stood by. Without, it unseated that peer, and left the pair on one copy.
- **Cause:** a clone has the original's witness, and so its number and its seat. It is sound for all that it knows, and has no link. So `Member.Refusal` let it give the other seat to its caller, as a survivor must when its peer's machine is replaced.
- **Fix:** a pair that runs on hosts gives a seat only to the host that the healer has kept it for. In any other, a process that has itself been linked with the seated peer goes on as before. One that has not must have the host that its seat has, and must ask a peer that last reported a link to say so again. If that does within 5 s, the asker is a clone.
- **The price:** a survivor that has been restarted seats a new machine 5 s later. One whose `host` has changed while its peer was dead needs `twinbox pair vacate`, and its status says so.
- **What is left:** while the real pair is apart, or its other side can't reach etcd, a clone with the same `host` is a survivor for all that anybody can tell. A drill must still leave the directory out.
- **Tests:** `TestACloneThatMeetsAnEmptyMachineUnseatsNobody`, and on real processes `TestACloneThatReachesTheDirectoryUnseatsNobody`.
