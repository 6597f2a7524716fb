# A crowd waits at the door

## The problem
When a side dies, all its clients come to the other within a second. The review of 50b7ed17 found 8 of 19,000 back after 91 s.
Over the limit on strangers (10,000 where a process has 20,000 files) the oldest was evicted. In a crowd the oldest is the one nearest
to logging in: the server paid for its signature, evicted it, and it came again.

`twinlab bench herd` repeats that. All figures here are single runs on a **busy machine**, where side b had four cores that other work
used too. The benchmark's own measure of their hash rate ranged from 20 to 79 a second, so only large differences count.

| `herd --sessions 19000 --cores 4 --event restart --deadline 40s` | back at 40 s | ack p99, ms | side b's CPU, s |
| --- | --- | --- | --- |
| before | 0 | 1,226 | 52 |
| with the door, and still two hashes at once | 1,024 | 45 | 69 |

## The design
`share/door.go` has it, for IMAP, POP3 and ManageSieve alike.
- **The door is before the first costly thing**: after a ClientHello has arrived, or before a slow hash. A client that has hung up while it waited costs no signature.
- **A place is taken only while the client waits for us**, for a turn or a hash. There are 16 for each core of the shares. One who is inside takes a place again without
  waiting, even beyond that number, and nobody new comes in until there are fewer. So what is begun is finished first.
- **An address has one place**, however many connections. Turns and the throttle already go by address, so one address gains nothing from the door.
- **A ticket is for one login**: one password, 2 s of our waiting for the client, 64 turns and 8 KiB. After that the connection goes on as any stranger did before,
  takes no place, may be evicted, and its hashes come behind all first ones.
- **Addresses that have logged in** have a queue of their own, which gets every other place. A webmail server doesn't wait behind a botnet.
- **Eviction passes over** those at the door and those with a ticket. If four in a row are such, the newcomer goes, or the newest of an address that has more.
- **The wait ends after 30 s.** With the login's own minute as the bound, everybody who reached the front of a long queue would time out just after the handshake: the same livelock.

## Options that were weighed, and not built
| option | why not |
| --- | --- |
| A semaphore from accept to login | A hundred silent connections shut everybody out. With a short timeout it shuts out distant clients instead. |
| The door at the greeting | A greeting is so cheap that a whole crowd of STARTTLS clients would be inside within one round trip. |
| Only change who is evicted | All 10,000 are then given handshakes, wait 20 s for a hash, are told to try again, and cost another. |
| Stop accepting, and leave the crowd in the kernel's backlog | That is one line, which one address can fill. |

## What is left
With no hashes, a crowd is bound by its handshakes, which get half of the cores. They were 62% of side b's profile, and the RSA signature alone 44%.
In such runs the longest delivery took 3.4 s against a lease of 2, and the ack p99 was 0.8 to 1.1 s. The SELECTs which waited for the lease all start at once. [The rush](the-rush.md) deals with both.
Thousands of new addresses that each try one password for a different name look just like a failover. Unfamiliar addresses queue with them.
Whoever can finish, within 2 s, as many handshakes as his address may have strangers can get newcomers from that same address turned away.

## On a quiet machine
19,000 TLS sessions, eight reserved cores a side, in turn. "After" has the door, the hashing on more cores and the budget for files together.

| | before, 36e27a20 | after, c41549c2 |
| --- | --- | --- |
| a kill, plain passwords: 99% back, s | 16.3; 12.8; 13.0 | 12.8; 10.7; 12.7 |
| connections tried again | 19,707; 13,303; 13,583 | none |
| ack p99 after the lease, ms | 1,149; 384; 218 | 14; 19; 10 |
| both restart, Argon2: back at 30 s | 1,439; 1,618; 1,292 | 4,215; 4,617; 4,299 |
| of the cores' hash rate, % | 27; 28; 23 | 77; 81; 81 |
| ack p99, ms | 1,000; 283; 171 | 38; 39; 40 |

With eight quiet cores the old server did not stop altogether. In its first run the lab itself was late by up to 0.9 s at p99, so those acks say little.
