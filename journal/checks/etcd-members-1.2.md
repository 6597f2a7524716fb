# ET: a fleet whose etcd has three members, TLS and roles

On commit 2b23a2a5, with etcd 3.7.5 and the roles and clerks of fleet.md. Finds: ET1 to ET11. The worst is ET2. ET1, ET2 and ET7 want one fix.
The scripts share et_lib.py, and need `etcd`, `etcdctl`, `etcdutl` and `openssl`. ET2 needs loop devices. Each find showed at least twice, and each control passed.

## What I ran
- Three runs of four minutes under load, on two pairs and a router, with a checker of my own: 10,477 deliveries, 8,051 reads with flag changes and deletions, 287 changes of owner and 212 cancels.
- About 88 faults: etcd's leader killed or paused, its quorum lost, its quota filled, the way to it cut, clerks paused and killed, the router killed, and sides or whole pairs killed or paused. Two runs compacted every few seconds.
- It checked bounces, false refusals of logins, reused UIDs and UIDVALIDITY throughout. At the end it checked each message once, flags, equal sides, holds, all deleted mail, and that no move was left waiting.

## What held
- No live or held mail was lost or doubled, nothing bounced, and no UID was used twice.
- In one run an account with no hold lacked deleted mail. The disk had passed 75%, and all four logs say that they dropped it for that. That is D51's limit. The next run had a disk of its own, and lacked none.
- With roles: moves, `pair drain`, rename, a name's reuse, remove, erase, `status --fleet`, backup and `verify`.
- A compaction in a freeze does no harm while the new pair is up, with no cancel, one or two.
- Mail goes on with no quorum. ET6's first script passed once, as it gave up at any warning in status. It now looks only for one about the key or the directory.

## Leads
- A new side wrote no testimony in its first 30 s, in 1.1.0 too. `keepTestifying` takes an empty one as said, and waits five minutes. fleet.md says "at the start".
- With an expired client certificate a command says only "context deadline exceeded".
- A side that is paused for 1.3 s while etcd has no quorum holds the next delivery for 5.1 s. fleet.md allows that only after a restart.
- By the code: `identify` may ask another member than the watch or the scan does. So one endpoint that is an empty or foreign etcd could pass.
- By the code: a command doesn't notice that its lock's lease has run out, so two plans could run at once.
- By the code: a side with a lone past that starts while etcd is full never starts its keyring.
- Not tried: members cut off from each other, five members, replacing a member, TLS between members, tokens that expire or change, servers whose certificates expire, `account follow`, and real Postfix or nginx.
