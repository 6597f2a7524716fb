# ET7: one silent member of etcd made a move defer mail for half a minute

**Fixed.**

- **Found by:** an independent test of a fleet whose etcd has three members, TLS and roles.
- **Showed:** both sides deferred the account's mail for 26 to 31 s.
- **Cause:** every third request waited 15 s for that member, and some watches were on it.
- **Fix:** [a member that is silent](../a-silent-member.md) is left out, and the reads that it holds are repeated.
- **Cost:** ET1's.
- **Left:** the freeze can still last the 5 s that this takes, and a write that the member already holds waits out its time.
- **Test:** `TestASilentMemberHoldsUpNoReadAndNoWatch`.
