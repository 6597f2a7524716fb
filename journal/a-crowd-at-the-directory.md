# A crowd at the directory

## The problem
600 pairs ran on 60 machines (13a44352), with three members of etcd of 4 cores each, 2,400 deliveries a second and 2,400 sessions. A site of 600 sides was silent for 60 s.
When it came back, the directory stayed overloaded for 320 s, long after the cause had gone.

| one member | before | meanwhile |
| --- | --- | --- |
| cores | 0.5 to 0.7 | 2.2 |
| sent | 1.5 MB/s | 12 MB/s |
| slow requests | | 2,300 a second, and almost no writes |

Every server of both sites began its watches again every 8 to 15 s, at an unchanged revision. The registrar timed out, 120 to 280 pairs counted as safe, and `fleet plan` took 8 to 20 s.

| a sample of slow requests | count | why |
| --- | --- | --- |
| `id` | 15,955 | pulses, probes of the members, and the start of each watch |
| `share/pN/ACCOUNT` | 10,232 | a new watch puts the copy in doubt, and then [each login and recipient asks](accounts-gate.md) |
| `witness/pN/x` | 2,200 | as always |
| all of `key/`, 257 KB | 1,470 | the comparison before a watch |
| all of `pair/`, 47 KB | 1,245 | the same |
| all of `share/pN/` | 1,105 | the same |
| its keys, sorted | 1,285 | the end of that doubt |

The loop: a request took a second, so the client opened three new TLS connections to [ask the members](a-silent-member.md). Under load one is always a second behind, so it was left out.
That ended *every* watch and read of the client, on whichever member. Each watch then compared its whole copy: 300 KB for each of 1,200 servers, 365 MB a round. So requests took a second.

A side whose accounts are in doubt reports that it has not caught up (`Monitor.AwaitsAccounts`), whatever its disks have. So each new watch made a pair count as unsafe for a while.
That doesn't explain a `safe_after` of 7 s beside a `current_after` of 0.9 s: `awaitSafe` waits for the peer's bodies and a sync, and makes no request to the directory.

## What changed
The figures are from crowd_test.go: six servers, two members, and 160 KB of public keys. Each test meets one change, but the first, which meets two.

| change | before | after |
| --- | --- | --- |
| A member may lag by eight times the first answer's time, or a second if that is more. The probes rest as long, with jitter, and keep their connections for 30 s. Measured with answers of 1.2 s and 2.6 s. | 16 new watches and 988 KB | none |
| A pulse that times out no longer ends the watch. The copy counts as away until that same watch gives a word, which proves that it is the same directory. | 6 new watches | none |
| A copy that is not strict is compared by its end. | 164,703 bytes for each server that comes back | 2,170 |
| For 30 s after a slow request, one account at a time is asked for. Measured with 100 logins and answers of 2 s. | 100 requests | one at a time |

These were not measured by themselves:
- Leaving a member out ends only the reads and watches that it has.
- A long read that times out is repeated after 2 s, then 4, and up to 30, with jitter. Other failures keep their pause of a second: they cost the directory little, and a lock should arrive soon after an outage.
- While no member has a leader, a request was repeated every 20 ms. That pause now grows to 400 ms.

## Knowing the history without reading it
The comparison finds an etcd that was [restored with no bump](what-the-directory-knows.md#two-histories), and has overtaken the copy. The id and the revision don't show that.

| option | |
| --- | --- |
| Resume from the revision, unchecked. | It brings bug KN7 back. |
| Trust the same cluster id and raft term. | A restore gives the same id, and term 2, which a young cluster has too. |
| A random stamp from each server, later than its copy. | Exact, but 1,200 writes after each change of a key. |
| A hash of the range. | etcd hashes only the whole database. |
| The same id and term, the same number of keys, and the same last 16 writes by revision and value, all at the copy's revision. | Chosen, for copies that aren't strict. It is one request. |

That is evidence, and no proof. It would miss a restore with no bump, to the same term, after which the same number of other keys were deleted, or the last 16 writes were made again at the very same revisions.
So the strict copies (a pair's accounts, a router's places, the healer's orders) are still compared whole, once for each broken watch. Their sum grows with the directory, and not with its square.

## What is left
- After an election during the outage, a start, or a compaction beyond the copy, each server still reads `key/` and `pair/` once.
- A watch of a quiet range resumes from a revision that may be ten minutes old, and etcd goes through all writes since then for it. That has not been measured.
- With 5,000 accounts a pair, 600 sides that come back read their own accounts once: roughly a gigabyte, by estimate.
- At rest the bytes follow the writes: 0.33 MB/s at 12 proposals a second, 1.5 at 27, and 3.2 at 55. So they are probably the watches' events, and not reads.
  The CPU hardly does (0.5 to 0.7 cores). That leaves the 400 pulses and 80 reads of testimony that a member gets each second. A slower pulse would find a silent member later, so it stays.
