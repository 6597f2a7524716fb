# ET2: a member of etcd with a hung disk left a side with old accounts

**Fixed.**

- **Found by:** an independent test of a fleet whose etcd has three members, TLS and roles.
- **Showed:** after 100 s a locked user logged in, and got the mail of a new account that had been her alias. Status said OK.
- **Cause:** such a member answers pings and keeps its watches, but applies nothing.
- **Fix:** it fails a linearizable read, and so counts as [a member that is silent](../a-silent-member.md).
- **Cost:** ET1's.
- **Test:** `TestASilentMemberHoldsUpNoReadAndNoWatch`.
