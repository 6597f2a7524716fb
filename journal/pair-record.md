# One record for each pair

## The problem
A side took any unused machine for its new peer. So two operators who each took the other's side for dead made two pairs. A review of 43dbbf6a played that on real servers: both pairs said OK, and each lacked over 250 acknowledged messages. A machine that came back without having been told of its successor did the same by itself, as soon as it was given a peer. No rule between two disks can see this, as each half looks like an ordinary replacement. It needs an arbiter, and a fleet has one.

Besides, a new machine's address had to be typed into the directory and into its peer's file.

## The design
The directory has one record for each pair: a term, two seats, and the former machines. A seat has the machine's number (from its witness), and its host and addresses. `internal/core/seating` has the rules, and `fleet/usher` carries them out.

- **The rules between disks come first, unchanged.** A meeting that they allow also needs both machines seated in a record that both hold. A term can't tell a snapshot from its original, so nothing about spares or clones could go.
- **The survivor seats the newcomer,** by compare-and-swap, when it has met one that those rules would take. So the manual's procedures need no new command, a seed and a retirement among them. Of two survivors, one loses the swap, and reads that it is former.
- **Only a seat's change raises the term.** Addresses change within one. Otherwise a restart on a new port, with etcd then away, would keep two sound sides apart.
- **`pair vacate` is for a machine that still runs,** and for naming the successor's host. It asks the other side to report anew, as its last report may be a dead machine's.
- **A former machine is first only `Unseated`.** It stops serving, but the pair decides at its visit whether it hands over its log, or is a spare. A drill's clone has the same number, and its deletions must not count.
- **After a restore** any machine that the record names writes a higher term back. No seat changes until both seats have reported that record. `--force` overrules this, and takes etcd's revision for its term, which is above any lost one.
- **The first record** is written by a linked side whose peer holds records too. It changes nothing, so one side's copy will do for a link. A side of 1.2.0, or a lone one, is seated like any other, and need hold nothing. It can seat nobody, so its new peer links by the old rules, and then seats itself.

## Options
| question | chosen | not chosen |
| --- | --- | --- |
| Who writes the record? | The pair, at `key/PAIR/record`. Routers read that range already, and the pair's role may write it, so no role changes. | Only a clerk or a healer, from the sides' reports. But "the highest term wins" has it copy whatever a side reports, so a pair's credential could write the record anyway. And a replacement would wait for one more process. |
| What is a machine? | The witness's number. | Its host's name: a rebuilt machine often keeps that. A mark on the disk: backups would carry it. |
| Does a server register by default? | Only with `host`. | Guessing from its interfaces or its hostname. With NAT or a forwarder, that breaks what works today. |
| `peer.address` or the record? | A registered address wins. | The file: it is the one that goes stale. |
| May a side link on its peer's word that it is seated? | No. | It would let an empty disk be refilled while etcd is away. But a hello may come from a term that a restore has undone, and the simulator forks the pair with that (`both sides hold it`). |

The price: a new machine, and a disk that is older than the record, wait for etcd. If both machines are lost, or neither has its mail, the operator runs one more command.

## What the simulator found
`sim/seats.go` has up to seven machines with real disk records, stale writes, machines that never hear etcd, and restores. Its check for a fork uses no record: each two that link must descend from all that have linked before. `sim/records.go` plays the usual storms and mail with a record. Of 17 mutations, all are noticed; the rarest, a write with no comparison, first at seed 5,818.

- **Wrong guess: any seated machine may seat another.** An empty newcomer that had its seat, but had yet to link, met a second newcomer, and unseated the only machine with the mail. That was in 576 failing seeds of 20,000, with a fault of the simulator's own. Now only a sound side gives up its peer, or one that the operator has resumed.
- **The term is in the witness too.** A survivor that went back to an older backup would else link with the machine that it had replaced. This was reasoned first, and its mutation is noticed at seed 470. The sector was full, so the witness now keeps 15 starts.
- [QR1](bugs/QR1-a-repeats-copy-left-the-quarantine.md), in the quarantine.

With those mended, 20,000 seeds of the first world and 3,000 of the second pass. Reading the manual found one more: a restore drill's spares have no directory, and their backup has the record. A server that is in no fleet now forgets it.

`test/record` has the review's stories on real servers, etcd and a router, with a ledger. It leaves out those of the physical move, which was given up, of going back to a former machine, and `bodies`, which is about hand-overs. In one log, with a lease of 1 s, a new machine was seated and linked 1.2 s after its start; nearly all of that is the pause between meetings.

## What it doesn't do
- Two former machines that both can't reach etcd, and were never told, can still link with each other. That takes `--force`, or clones.
- A former machine that can reach neither etcd nor the pair serves on, as any side that is cut off. Routers send it nobody.
- A clone of a seated machine, witness and all, is seated too. It [no longer unseats](bugs/TC2-a-clone-unseats-the-real-peer.md) a peer that is linked, but a drill must leave the directory out, as before.
- A router whose copy is old still uses the old addresses. After a restore its copy is old until the write-back.
- A thief of a pair's etcd credential can rewrite that pair's record, and so stop its sides. It could already replace the pair's public keys.

Hosts and a healer [came later](healer.md).
