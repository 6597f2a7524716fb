# `make test` on two cores

It took about 18 minutes there. Each figure is one run, pinned to two cores of a machine that was busy with other work (a load of 14 to 115 on 32 cores). So CPU time says more than the clock.

## Where the time goes
The tests with the race detector took about 1,750 s of CPU, most of it in real servers under load: `test/moves` 353, `test/faults` 331, `cmd/twinbox` 189. A server's profile is flat, but for
the detector itself. From empty caches, vet adds 350 s, staticcheck 170 s, and compiling for the detector 475 s.

| tried | CPU, s | kept |
| --- | --- | --- |
| Linking the tests' server once | 8 saved for each package that starts one | yes |
| `test/moves` with two tests at once, not four | 347 to 238 | yes, on two cores |
| `test/faults` with three at once, not five | 338 to 350 | no |
| No second vet inside `go test` | about 60 saved, from empty caches | yes |
| A higher `GOGC` for the simulator; `node`; staticcheck | 50 to 34; 112 to 90; 74 to 53 | yes |
| The same for the servers | 36 to 35 | no |

New tests took about as much as that saved. To be much quicker, the servers would have to run without the race detector, which is a check that we keep.

## What failed there
- **Deliveries queued behind a slow Sieve script**, and got no 451. With two cores an account has one place for scripts, and the slow one kept it. Fixed.
- **The benchmarks' tests started 16 pairs at once.** Beside `test/clients`, most then had no link for minutes. They now start one more than there are cores.

The second shows a weakness that is still there. A side begins an attempt to link every 100 ms, and gives each 2 s. When servers are so starved that a link's handshakes take longer,
none finishes, and the attempts themselves use up what CPU there is. We saw it only with some 35 servers, all with the race detector, on two cores.
