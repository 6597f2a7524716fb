# One front door

## The problem
An operator's trial found nginx the weak part of a fleet. After a side lost power, IDLE clients behind it heard nothing for four minutes.
It passes no OAuth, drops the authorization identity, and sends passwords on in clear text.

## The design
The IMAP, POP3 and ManageSieve servers each run as a proxy up to the login, so strangers meet the same parsers, turns and limits.
`frontend/proxy` repeats the login and relays, for all three. `fleet/route/sessions.go` says where, and when sessions must leave.

| question | chosen | not chosen |
| --- | --- | --- |
| How does a server learn the client's address? | A PROXY header in text. A server that doesn't list the router refuses it as a command, and then gets only clients with the router's own address. | Going on regardless: `allow_nets = 10.0.0.0/8` would open to everybody. The binary header: `twinbox up` has direct clients and a router at one address. |
| What does an unknown name get? | A real refusal, from a pair of its domain. | A second's sleep, as for nginx. After five guesses a real name takes two, and in an outage it is put off. One read of etcd still differs. |
| A token with no name? | Any pair checks it and names its owner, and the login is repeated. | Reading the token: the router would need the provider's settings. |
| A server of 1.2.0? | No IMAP or POP3 login. With `--trust-old-servers`, what nginx gave it, once its admin port has proved the key and shown its age. | That by default: the admin port's proof says nothing of who answers on another. Falling back whenever `XPAIRTLS` is refused: any impostor would refuse it. |
| When is a side dead? | It is down, and `/healthz` is silent for another second. | Down alone: a side that stops is down too, and would lose its gradual goodbye. One that has lost its seat, or whose disk hangs, loses 1,000 quiet sessions a second. |
| A BYE from the router? | None. | It could land inside a literal, or a compressed stream. |
| A restart? | `SO_REUSEPORT`, and the old one drains. | Passing sockets on: TLS state can't be. |

**POP3 could have lost mail.** A server deletes only once the other machine has all that it sent, and behind a proxy that is the proxy's. mpop sends RETR, DELE and QUIT in one go.
So after a QUIT the router reports how many bytes the client's machine has, and the server waits for that. IMAP's `\Seen` still goes by the router's machine.

## Measured
`go test ./test/router -run Measure -v -measure logins,bytes,idle,rsa`. Each proxy has the same one core of a shared machine, with TLS 1.3, no resumption, and loopback. Three runs in turn.
nginx 1.22's CPU includes the router that it asks. It left part of its core idle, so the figures for a second of CPU are the harder test.

| | router, first | router, P-256 to the servers | nginx |
| --- | --- | --- | --- |
| logins a second, ECDSA certificate | 550; 578; 571 | 807; 856; 962 | 645; 645; 631 |
| the same, for a second of CPU | 575; 579; 571 | 806; 858; 965 | 1,100; 1,138; 1,069 |
| logins a second, RSA 2048 | 351; 355; 292 | 413; 365; 324 | 595; 585; 596 |
| the same, for a second of CPU | 351; 356; 292 | 413; 365; 324 | 706; 678; 699 |
| MiB a second | 574; 569; 598 | 720; 746; 747 | 531; 564; 493 |
| KB for each of 2,000 idle sessions, a quarter of which have read 200 KB | 52 | 54 | 24 |

nginx's column is from the second occasion. On the first it made 976 to 1,054 logins for a second of CPU, and 465 to 511 MiB: the change does nothing for bytes, so about a tenth of its gain is the machine's.
The handshake with the server was 36% of a login's CPU, and Go's default key exchange, X25519 with ML-KEM, 21%. P-256 gives up post-quantum secrecy on that hop.

A session that has read mail keeps crypto/tls's input buffer, which doubles when it holds parts of two records. With `readers`, where all 2,000 have read 200 KB, each took 101 KB.
Reading a record at a time, with records of full size from the start, made that 66 KB, in one run each, and still over the aim of 60. The two were not measured apart. They cost bytes: 703, 603 and 591 MiB a second, beside nginx's 552, 521 and 540.
Logins were then 917, 865 and 882. What is left is an 18 KB buffer that only a change to crypto/tls could free, and the collector's slack.

That slack was then halved. These are with `logins,idle,readers`, in turn with the first row, and nginx made 620 to 670 logins throughout. A directory of millions, which makes each collection dear, was not tried.

| | KB for each idler | logins a second |
| --- | --- | --- |
| `GOGC=100` | 64; 66; 61 | 745 to 912 |
| 50 | 53; 53; 52 | 635 to 792 |
| 50, with 16 MiB of ballast (chosen) | 55; 54; 54 | 783 to 943 |

**With an RSA certificate the aim of 1.5 times nginx is missed**: it is 1.4 to 1.8, and 1.7 to 2.2 by CPU. RSA adds 1.6 ms to our login, and 0.5 ms to OpenSSL's. Use an ECDSA certificate.
Not built: connections kept ready, or many sessions in one, which would save the second handshake and the port for each session. They would not touch the signature.

After a power loss, with 20 ms between sites, the last session ended after 3.2 s, and its client was idling again after 3.3 s.

A wrong guess: an idler that never heard of its second message looked like a lost session. The test had sent the same bytes twice, and the server had dropped the retry.

## A domain on one pair
The directory has no index by domain. To scan 3 million places for each `account add` is too slow, and to hash the domain breaks when a pair is added or an account moves.
`domain keep` is a promise that refuses moves, so it can't be the default. So the directory names one account of each domain, and new ones go where that is now.
A pair that is healing is passed over without changing that name. A domain from before this gets one with its next account, which may go anywhere. `rebalance` doesn't read it.
