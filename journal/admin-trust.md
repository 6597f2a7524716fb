# Who may call the admin port

**The problem.** One bearer token, in plain HTTP, opened every server of a fleet. And while the sides were apart, anybody who asked for status made
a server send that token to whatever listened on its peer's admin port. The cure had to need no new files: the shortest configuration has only the pair's key.

| option | why not |
| --- | --- |
| A certificate authority for the fleet. | One more secret that opens everything, certificates that expire, and a step that `init` can't do for a pair that joins later. |
| TLS, with the token still sent as a header. | A server that is called for a move, or a console that calls another pair, would learn the caller's token. |
| Signing each request with HMAC. | The callee needs the caller's secret, and mail would still cross in clear text. |
| `pair add` takes the public key. | It changes a command that works today, and each rotation needs a second one. |
| A token for each move, kept in its record. | Whoever can read the record could use it. |
| Whoever can write the directory is an operator everywhere. | Without etcd's roles that is every server, as before. |

**What we chose.** Every secret gives a private key, and TLS proves it in both directions. A server announces its public key in the directory. A person who needs
many pairs has a token whose public key they all list. Browsers and Prometheus can't do that, so they send the token, and the server derives the same key from it.
TLS and plain HTTP share the port, told apart by the first byte, so nothing that runs on loopback had to change.

**Rotation.** With two keys, a side signs the handshake with the new one, and adds a certificate in which the old one vouches for that. So it suits a peer
that has either, with no negotiation, and a rotation has two steps and not the usual three. The other way round would be a hole: anybody can fetch the
certificates, so the thief of the old key would keep the new key's word for ever. Two lines in one file would have been neater than `pair.key.new`, but
`openssl rand -base64 64` already prints two.

**Wrong guess.** We thought that asking for the keys at each handshake was enough. But a connection that stayed open through a rotation went on showing the old key,
and was refused from then on. `TestTheKeyIsRotatedWithNoBreak` found it. A channel now drops its connections when either end's keys change.

**Backups** are encrypted file by file, and not as one stream: so the next one can share files by hard links, and `restore account` decrypts only what it reads.
The machine that takes one can't read it, so the server now says which mail it lacks.

**Left open.** The servers of a move write its steps into the directory, in records that also hold passwords. So a pair that may move accounts can change
any. The guide grants that right only for the time of a move; closing it for good needs the steps under keys of their own. [A clerk](finishing-fair-shares.md#the-clerk) has since done that.
