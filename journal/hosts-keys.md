# Keys and roles of a fleet of hosts

## The problem
A machine is to join with one token, and a pair is to get a new machine with nobody awake. But only etcd's `root` can make a user or a role, whoever has a pair's key can read its mail,
and a pair's credential can rewrite its own record. A host must write only its own entries, and must not get at a pair that it doesn't run.

## Who holds what
| who | secret | may in etcd |
| --- | --- | --- |
| `twinbox fleet serve`, on etcd's machines, which can write anything anyway | The authority's key, and so `root` | It makes users and roles, and signs certificates. Only joining, a new pair and a change of keys need that. |
| The healer | Its certificate's key | Read hosts, pairs and their reports. Write orders and pairs' records. No hashes. |
| The token | The key of the user `join`, whose certificate expires | Ask under `ask/join/`, and read hosts' certificates. |
| A host | `host.key`, made there, and never sent | Read what a router reads, the hosts, orders, settings and certificates. Write its own entries. No hashes. |
| A pair | `pair.key`, made by the host of its first side a | As before. The key of its certificate follows from `pair.key`, so there is one secret to hand over or change. |

etcd holds only public keys and certificates.

## The steps
1. **Joining.** The host writes its name and public key under `ask/join/`, with the token. `fleet serve` makes its user and role, and publishes its certificate. A name that has another key is refused.
2. **A new pair.** The host that the order names for side a makes the key, and asks for a certificate under its own name. It is signed only if the healer's order names that host for that pair.
3. **Handing over.** The new host calls the agent of a host that the order names. Each proves the key in its published certificate, over TLS 1.3.
   The one that is called reads the order afresh, with a linearizable read, and gives the key only to a host that it names as a side or as seeding. The pair's record counts for nothing here. The certificate is public, and comes from etcd.
4. **A stand-in** is enrolled the same way: the host that the order names as stand-in calls a side's, and gets the pair's code, which opens no mail.
5. **Wiping** needs the side's own `may_wipe`, asked for at that moment over TLS with the pair's key, and a record that has it as former. A seed is wiped only by order.
6. **A change of keys.** A user's name has a hash of its public key, so a new key is a new user. `fleet rotate-keys` deletes the old user once both sides have restarted with the new. It waits while any other host reports a copy, unless that is lost. etcd needs no list of revoked certificates, and only a token's expires.

## What a thief gets
| with | can | can't |
| --- | --- | --- |
| The token, until it expires | Join a host under an unused name. That may then be given sides, and their mail. | Pose as a host that has joined, or read a hash. |
| A host | Read and change the mail of the pairs that it runs. Lie in its reports, and so draw up to twice its share of new sides. | Get the key or hashes of a pair that no order has sent to it, or write an order or another host's entry. |
| A pair's key | That pair's mail and record, and so a false receipt for that pair. | Make an agent start or hand over anything: those need an order. |
| The healer's key | Send seeds to any host that has joined, and vacate seats. | Read mail without a host too, or wipe a disk that has given no receipt. |

## What was weighed
- **A token for each host,** made by `root`, needs no service. But machines that install themselves share one.
- **One role for all hosts,** with signed entries: any host could delete another's heartbeat.
- **Passwords** need no authority, as etcd takes a hash. But each login is then a write, its tokens expire under a watch, and an etcd that demands certificates needs those besides.
- **A credential for each machine of a pair** would make healing need `root`.

## After the attack
[A second reader](checks/attack-hosts-keys.md) found 13 things in the first draft. Its 1 to 7, 9 and 12 are mended, and `test/agent` or a unit test has most. These stand:
- etcd checks a watch's rights only when it is made (10), so a thief's open watch lasts until its member restarts. We have not tried that. The manual says to restart them.
- The token, or any host, can fill etcd's quota, and the token can take a name first (11). It can't overwrite another's request, which has its key in its path, but can delete it.

## A host that lies
A report is a host's own word. One that claimed to be huge and empty got all 200 of 200 new pairs, on 20 hosts. Nobody can tell a thief that tells the truth, so its fair share is the floor.

| option | |
| --- | --- |
| Place at random among the hosts that claim room | It bounds the thief best. But seeds would pile up on some hosts, which lengthens every healing, and a new host would fill no faster than a full one. |
| Count the sides that the orders give it | It takes the key, fails at the seed, and is empty again. |
| Compare it with the whole fleet | Two hosts of a small site rightly have far more than the mean. |
| **Count the keys that it has been given, against its site's other hosts, for its size** | Chosen. An order remembers the last three hosts that it has dropped. The thief got up to 47 keys, where the others had 22. |

The rule is a filter before the usual choice, so it changes nothing while hosts are within twice each other's shares.
A host that named a site of its own would be the only candidate for every pair that has lost its other site. So the site, like the size, comes from the request to join, which takes the token. For a host that joined under 1.3.0, its first report after the upgrade is believed, once.
