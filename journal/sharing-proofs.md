# A login that one side has checked costs the other no hash

## The problem
Eight cores do about 190 Argon2 hashes a second. So 19,000 clients needed two minutes to come back after a failover, however well [the door](the-door.md) queued them, and 100,000 would need nine.
The side that died had already checked every one of those passwords.

## The design
A *proof* is an HMAC of the user, the client's address, the stored hash and the password, under a salt of its own.

- **It can only repeat what the hash would say.** A login finds the account's present record, and passes `allow_nets` and the throttle, before it looks for a proof. So no voiding has to cross the link, and none can be lost in a partition
  or missed in a database or the directory. Void proofs are dropped too, after each change of the accounts, but only so that a fast hash of an old password doesn't stay in memory.
- **Each side reads the other's by a bookmark,** with one question always open on the link's calls. A restart begins at the start, and a link that flaps repeats nothing. No login waits for the peer, so a kill loses the last few milliseconds' proofs.
- **Answers grow while they build under 40 ms of queue,** as no window paces the calls. A proof is about 130 bytes. In a model of the link, 100,000 cross 80 ms in under 2 s, and 256 KiB/s gets a queue of under 150 ms.
- **A session prolongs its proof** once an eighth of `login.remember` has gone. With 100,000 sessions that is some 13 MB in ten minutes. Times cross as what is left, so clocks don't matter, and no exchange adds more than its own delay.
- **The oldest of 500,000 makes room.** Each new one costs its maker a slow hash and another address.

## Numbers
`twinlab bench herd --sessions 2500 --cores 2`, a kill, with Argon2 and RSA. One run on a busy machine, with [tickets](a-gradual-stop.md) and [the rush](the-rush.md) in place.

| | by those cores' hash rate of 48.5 a second | with proofs |
| --- | --- | --- |
| 99% back, s | 51 at best | 2.4, of which 2 are the lease |
| side b's CPU for each client, ms | 41 | 1.0 |

That is what plain passwords cost.

After 100,000 real logins, a side that was killed had them all again when it opened its ports, 0.72 s after its start. With two accounts, a start took 0.07 s with no peer, 0.09 s beside 50b7ed17, and 1.06 s beside a frozen peer.

## Options that were weighed, and not built
| option | why not |
| --- | --- |
| One secret for all proofs, as before | The sides would have to agree on it after each restart and partition. It lay in the same memory as the proofs, so it protected nothing that a salt doesn't. |
| A proof for any address | It would spare a phone that changes networks. But a wrong guess shows by its delay, so a botnet could try one password at every account at the price of handshakes, and not of hashes. |
| Putting the proof in the TLS ticket | No table, but many clients resume no session, and a proxy may end TLS. |
| Writing proofs to disk | It would cover a restart of both sides, but a stolen disk would then undo the slow hashes. |
| Sharing logins by LDAP bind | The LDAP server decides those. Each side's hash for an outage has its own salt, so the other's proof could not match it. |
| Sharing the addresses that the throttle and the door know | The peer's word would then loosen the throttle. |

The wrong belief, written in the old code, was that a remembered login "tells a guesser nothing sooner". It did ([L47](bugs/L47-uncounted-guesses.md)).
