# What a returning client costs, and the rush after the lease

## The problem
With plain passwords 19,000 clients still took 11 to 13 s to come back. And once [shared ticket keys](a-gradual-stop.md) had made logins quick, deliveries got slower: ack p99 after the lease rose from 10 ms to 48 and 95.

All figures are single runs of `twinlab bench herd --scheme PLAIN` on a busy machine, whose speed varied by half between runs. The stores were in memory unless it says otherwise.

## The profile
For each client that resumes its TLS session, about 1.3 ms:

| | share |
| --- | --- |
| the handshake, of which X25519 and ML-KEM are over half | 30% |
| FETCH; SELECT; LOGIN; IDLE | 13%; 10%; 6%; 4% |
| writing the answers | 9% |
| the collector | 9% |
| looking at the account files, which each login asks for while the sides are apart | 4% |

A client that doesn't resume adds an RSA signature, which was 39% of its profile. The roofline is TLS and the system calls, about 0.6 ms, or 1.4 s for 19,000 on eight cores; we are at twice that, and no one item of the rest is large.
No SELECT is answered in the lease, so 2 s and some 0.5 ms a client, or 3.2 s, is the floor. What was wrong was how the cores were used.

## More cores for the handshakes
Strangers had half of the cores, so that a storm leaves room. While over 75 a second for each core really log in, they get three quarters.
`--sessions 4000 --cores 3 --no-tickets`, where that is two cores for one: 99% were back in 6.6 s against 9.3, and ack p99 was 26 ms against 8.

## The rush
All who log in during the lease wait in SELECT, and start together when it ends ([L48](bugs/L48-rush-after-the-lease.md)). No one account is busy, so nobody takes turns.
To have all of them waiting on two cores: `--sessions 6000 --cores 2 --certificate p256 --config "peer.lease='4s'" --lease 4100ms`.

| a newcomer's first eight commands | 99% back, s | ack p99, ms |
| --- | --- | --- |
| run at once | 6.4 | 690 |
| take one of 16 places, which lapse after 250 ms | 5.7 | 324 |
| one of 2 | 6.0 | 138 |
| one of 16, and then yield | 6.1 | 129 |
| one of 4, and then yield | 5.8 | 22 |
| one of 64, and yield in single file | 6.0 | 231 |
| the same, with places that last 2.5 s (chosen) | 5.4 | 34 |

- **The wrong guess was that a semaphore would do.** Even two places gave 138 ms. Go runs the goroutine that is handed a place next, in the same time slice, so the crowd passes everything else. A yield sends it to the back.
- **Four places would be too few for a real disk,** as a first SELECT waits for a sync. Yielding in single file admits one newcomer for each pass through the run queue, so the places can be many.
- **Places that lapsed within the lease** let a thousand through to wait together after all.

On the machine's shared disk, with `--sessions 4000 --cores 2`, ack p99 fell from 221 ms to 81. It costs the clients something: 99% were back in 5.1 s against 4.5, and half in 4.8 against 3.0, as each of a client's commands queues anew.

## What is left
POP3 and ManageSieve take no part. It is suspended during a catch-up or a rebuild, and places now follow the lease's length ([L52](bugs/L52-rush-behind-a-catch-up.md)).
