# Attacking the crowd: proofs, the stop and the rush

By somebody who wrote none of it, on three cores of a busy machine. Times are rough.

## The tests that had changed
| test | verdict |
| --- | --- |
| `TestDovecotsHashes`, `TestHashingIsBounded`, `TestAStormOfConnectionsDelaysNoOtherAddress` | As strict. Only the calls differ. |
| `TestHashingGrowsWithTheCoresForRightPasswordsWithinItsMemory` | It expects every core, as was decided, and checks more. |
| `TestOnlyARepeatOfAGoodLoginIsSparedItsHash` | Rewritten for proofs. With `TestAProofIsVoidOnceItsAccountHasChanged` it has every old case, and more. |

## Old passwords
Both sides held each user's proof before the change. Then IMAP, POP3, ManageSieve and Postfix's SASL were tried on both, until all refused (`test/accounts/old_password_test.go`). How soon they refused was not measured.

| accounts in | changes | result |
| --- | --- | --- |
| a file | A new password while linked, apart, or with the peer down. A removal, a rename, a name given out again. By hand, with one side down: a new hash, a lock, `nologin`, `allow_nets`, a master's password. | Refused. |
| PostgreSQL | A new password, `disabled`, a removal, a rename, a name given out again. | Refused. |
| a fleet's directory | The same, but for `disabled`. | Refused. |

That was the second of two runs. In the first, two of the tests were wrong: one edited one side's file only, against the manual, and one waited for an account that it had not made.

By reading: a proof is looked at only after the record, `allow_nets` and the throttle, and no code writes or logs one. Disks and backups were not searched. But proofs and ticket keys were told to any machine with the key that asked ([L51](../bugs/L51-secrets-told-to-visitors.md)).

**The address stays in the proof.** Without it, anybody could test a guess by whether the answer comes at once. A phone pays one hash for each new address, or /64, and a failover doesn't change its address.
Behind a proxy that sends no PROXY header all clients have one address, so proofs work and only the throttle guards them.

## The rush
1,500 logins at once on side b, with two threads. The longest command, in one run each:

| | fcbe0728 | before | with a shorter wait | and none in a catch-up |
| --- | --- | --- | --- | --- |
| a catch-up, over 80 ms and 256 KiB/s | 1.9 s | 8.3 s | 3.3 s | 3.2 s |
| a rebuild, over the same | 5.6 s | 7.3 s | 7.3 s | 4.9 s |
| a peer that has just gone silent | | 0.2 s | | |

See [L52](../bugs/L52-rush-behind-a-catch-up.md). The last column is still over the promised 3 s, with the rush out of play. Why was not traced. The last row's commands did not wait for the lease, so it shows little.

## The rest
- `herd --sessions 19000`, three runs up to the kill: one plain, which passed, and two with slow clients, before and after [L49](../bugs/L49-evicted-before-it-spoke.md).
- A stop behind the shipped HAProxy, with 1,700 clients: [L50](../bugs/L50-haproxy-cuts-the-stop-short.md).
- The admin port opens up to a second later, or ten with many proofs to fetch. The shipped unit doesn't wait for it. The older manual was not gone through step by step.
- `bench bully --scale 0.1 --rate 50 --duration 5s --untimed`, once each: `guess`, `spray`, `botnet`, `logins`, `handshakes`, `connects` and `deaf` refused nobody. Login p99 was 110 to 601 ms, which would fail a timed run, but builds shared the cores.
