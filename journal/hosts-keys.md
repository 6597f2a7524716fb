# Keys and roles of a fleet of hosts

## The problem
A machine is to join with one token, and a pair is to get a new machine with nobody awake. But only etcd's `root` can make a user or a role, whoever has a pair's key can read its mail,
and a pair's credential can rewrite its own record. A host must write only its own entries, and must not get at a pair that it doesn't run.

## Who holds what
| who | secret | may in etcd |
| --- | --- | --- |
| `twinbox fleet serve`, on etcd's machines, which can write anything anyway | The authority's key, and so `root` | It makes users and roles, and signs certificates. Only joining, a new pair and a change of keys need that. |
| The healer | Its certificate's key | Read hosts, pairs and their reports. Write orders and pairs' records. No hashes. |
| The token | The key of the user `join`, whose certificate expires | Ask under `join/`, and read certificates. |
| A host | `host.key`, made there, and never sent | Read what a router reads, the hosts, orders, settings and certificates. Write its own entries. No hashes. |
| A pair | `pair.key`, made by the host of its first side a | As before. The key of its certificate follows from `pair.key`, so there is one secret to hand over or change. |

etcd holds only public keys and certificates.

## The steps
1. **Joining.** The host writes its name and public key under `join/`, with the token. `fleet serve` makes its user and role, and publishes its certificate. A name that has another key is refused.
2. **A new pair.** The host that the order names for side a makes the key, and asks for a certificate under its own name. It is signed only if the healer's order names that host for that pair.
3. **Handing over.** The new host calls the agent of a host that the order names. Each proves the key in its published certificate, over TLS 1.3.
   The one that is called reads the order afresh, with a linearizable read, and gives the key and the certificate only to a host that it names as a side or as seeding. The pair's record counts for nothing here.
4. **A stand-in** is enrolled the same way: a host that the order names as a side calls the one that it names as stand-in. That gets the pair's code, which opens no mail.
5. **Wiping** needs both the order, and the side's own `may_wipe`, asked for at that moment over TLS with the pair's key.
6. **A change of keys.** A user's name has a hash of its public key, so a new key is a new user. The old user is deleted once no host of the pair asks for it. etcd needs no list of revoked certificates.

## What a thief gets
| with | can | can't |
| --- | --- | --- |
| The token, until it expires | Join a host under an unused name. That may then be given sides, and their mail. | Pose as a host that has joined, or read a hash. |
| A host | Read and change the mail of the pairs that it runs. Lie in its reports, say to draw seeds. | Get any other pair's key or hashes, or write an order or another host's entry. |
| A pair's key | That pair's mail and record. | Make an agent start, hand over, or wipe anything: those need an order. |
| The healer's key | Send seeds to any host that has joined, and vacate seats. | Read mail without a host too, or wipe a disk that has given no receipt. |

## What was weighed
- **A token for each host,** made by `root`, needs no service. But machines that install themselves share one.
- **One role for all hosts,** with signed entries: any host could delete another's heartbeat.
- **Passwords** need no authority, as etcd takes a hash. But each login is then a write, its tokens expire under a watch, and an etcd that demands certificates needs those besides.
- **A credential for each machine of a pair** would make healing need `root`.
