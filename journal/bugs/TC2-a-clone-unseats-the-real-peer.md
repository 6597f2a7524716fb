# TC2: a clone that meets an empty machine unseats the real peer

**Open.** [The drill's steps](../../docs/runbook/spares.md#run-a-restore-drill) warn of it, but a warning is no cure, and limit 3 speaks only of a copy's deletions.

- **You see:** A fleet's pair is left on one copy.
- **When:** A side's clone reaches etcd, and meets an empty machine.
- **What to do:** Keep clones from etcd.
- **Found by:** [an independent test](../checks/wiping-seeds-and-the-record.md) on real processes. With registered addresses, the clone found the real peer and stood by. Without, it unseated that peer, which did not say that it may be wiped.
- **Cause:** a clone has the original's witness, and so its number and its seat. It is sound for all that it knows, and has no link. So `Member.Refusal` lets it give the other seat to its caller, as a survivor must when its peer's machine is replaced.
- **Tried:** no cure was built. `Refusal` could ask that the seat's host is the machine's own, as `register` does, but a clone may keep that name too. Or it could wait until the seated peer has stopped telling the directory that it is there.
- **Not checked:** the way back to the real peer, and a clone with a key of its own.
- **Test:** `TestACloneThatMeetsAnEmptyMachineUnseatsNobody` is expected to fail.
