# MR5: `acl remove` on a stopped side acts on its peer and doesn't say so, so a guest goes on reading in a partition

**Open.** Rank 3. Found by an independent test of the changed merge and rebuild, at 083610a4.

- **Promise:** D27, and shared-folders.md: "To shut somebody out at once, revoke on both." It is what OP10's fix left. It takes a partition and a restart.
- **Shows:** the link is down, and the admin ports reach each other. `acl remove` is run on a, and on b while b's server is stopped. On b it exits with 0, and prints nothing. Once b has started, the guest reads the folder there. If b runs at that time, the guest is shut out.
- **Cause:** `ownFirstIfApart` (cmd/twinbox/servers.go) lets the peer act for a side that doesn't answer, as was meant. But it prints "this acts on side ... only" just if the own side has answered. By reading, the same silence follows a status that takes over 5 s, and a fleet's command from another pair or with `--directory`.
- **1.1.0:** has it too.
- **Idea:** ask the server that is about to act whether it is linked. If it is not, name its side.
