# The agent of a host

## The problem
To give a pair a new machine took about 14 commands on three machines. The healer only writes orders, so something on each host must carry them out: fetch a key, seed, start, retire and wipe.
It may be killed at any moment, etcd may be away, and each second that it adds is a second on one copy. [Its keys and roles](hosts-keys.md) have a page of their own.

## The design
A *tender* for each pair reads its folder, asks its side how it stands, calls `healing.Pair.Task`, and does one step. It keeps nothing that matters in memory, so an error and a crash are the same.

| step | is made safe by |
| --- | --- |
| A new copy | Its folder, with the key and the choice of volume, is renamed into place before any mail is written. |
| From seed to side | One file, `seeding`, is deleted. The process sees that within 10 ms, and goes on as the server. |
| A wipe | It is noted first. Then the mail goes, and the witness and the key last. |
| Any use of a volume | A label, which an empty mount point lacks. A folder with no key and witness is reported, and never touched. |
| A disk that hangs | Each volume and each pair has its own goroutine, and the report gives one up after 45 s. |

| question | chosen | not chosen |
| --- | --- | --- |
| Who takes the seed? | The side's own process and user. | The agent. That needs no files between them, but root would parse what any pair sends, and each of its restarts would break all seeds off. |
| Where does the stand-in run? | In a unit of its own. | In the agent, as in `twinbox up`. An agent that restarts during an outage would leave answers on one disk. |
| A new stand-in? | Its address is reloaded. To the lodger that is a stand-in that was emptied, which it knew. | A restart: a host's death would restart 20 more sides. Only a side's first stand-in still takes one. |
| A side's volumes? | One, with the most room. A dead disk then costs two sides, which the healer replaces. | All of them: each side would refill by itself, but all twenty at once. |
| Memory? | An equal share, which the side keeps to as in a container. systemd's limit is twice that. | The share as the limit: it would bound the page cache too. |
| How does it hear of its sides? | It asks over loopback: every 40 ms for 10 s after a change, every 200 ms while a pair lacks a copy, and else each second. Orders come by a watch. | A stream from the side. Half of what it reports are ages, which no event announces. |
| A restart for new settings? | `fleet upgrade` does it, for a side that says that it is stale. | A counter in each wish, which we built and deleted. |
| An adopted side's mail? | It stays where it is, as that is often a mount point. Only the witness moves, and the old configuration is renamed first. | A move to a volume. `host drain` does that later, with no hours on one copy. |

## Where a healing's seconds went
From the order to two copies, for an empty pair, on loopback. Each is one run on a crowded machine.

| | at first | with a shorter pause after "no seat" | and without the pause after a young link, or the unread goodbye |
| --- | --- | --- | --- |
| The key, the folder, the process, the seed, the next order | not noted | 0.25 s | 0.22 s |
| The server's start, and its first dial | | 0.23 | 0.22 |
| Three meetings: to be seated, to have the registrar asked, to link | | 2.02 | 0.07 |
| Until the link is no longer young, and bodies may cross | | 0.52 | 0.51 |
| In all | 3.0 | 3.03 | 1.03 |
| `pair add`, until both sides are safe | 1.7 | 0.75 | |

**Wrong guess:** that the replica's own pause of half a lease was the delay. It was for a new pair. For a survivor a second one hid behind it: a side pauses after each link that dies young, so that such links can't keep it from ever being alone.
One that is alone already now skips that, three times at most (`Side.Hasten`). Both sides had also waited 250 ms for a goodbye that neither read.

What is left is the 100 ms between dials, and the half second of a link's youth, which is a rule of the lease.

## Twenty sides on a host
Two hosts with 20 empty pairs, on four cores: all were safe 4.9 s after the first `pair add`. On one host the idle sides took 26% of a core and 367 MiB, and the agent 1.3%.

Each side set 220 MiB of disk aside, of which 205 are Pebble's log and its reserves for [a full disk](full-disk.md): 4.3 GiB a host, or 0.002% of twenty sides of 10 TB. **That was not sized with the store.**
To stock the reserves only once the disk is fairly full would save 165 MiB a side. But twenty sides share that disk, and it gives up the promise that a disk which is filled at a stroke still takes deletions. Only trials would gain.

## Found on the way
- `fleet settings` returned before the sides had read them, so a `fleet restart` right after it found nothing to do. The agent now reloads by a call, not a signal, and reports which settings a side has. The signal had also killed sides that were just starting.
- A new pair announced its public keys up to 7 s after it was seated, so `status --fleet` took its sides for impostors.
- A stand-in that had died with a side was replaced as soon as the pair was safe, and what it held was never read. It now stays until it has been read, or is declared lost. [A reader](checks/hosts-and-healing.md) found more of that kind.
- **Wrong guess:** that each new user in etcd would fail the requests that it overtook. A test of that passed without our retry, as etcd's client has its own.

## What it doesn't do
- No systemd ran here. `systemd-analyze verify` takes the units, and a script stood in for `systemctl`, with real users and permissions. So their confinement is untried.
- With `--runner children` the sides stop with the agent, and can read each other's keys.
- A side has no port for implicit TLS or for Postfix's quota policy, as routers use neither.
