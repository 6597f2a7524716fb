# ET1: one silent member of etcd kept a lock from the servers for 40 s

**Fixed.**

- **Found by:** an independent test of a fleet whose etcd has three members, TLS and roles.
- **Showed:** the user logged in for 36 to 39 s after `account lock`.
- **Cause:** the watch was on that member, and only gRPC's keepalive ended it.
- **Fix:** [a member that is silent](../a-silent-member.md) is left out, and the watches begin again.
- **Cost:** about one read a second for each server and router.
- **Test:** `TestASilentMemberHoldsUpNoReadAndNoWatch`.
