# Hashing on more cores

## The problem
Hashing had half of the cores, and never more than eight. The review of 50b7ed17 put 100,000 clients at 15 minutes on any machine.

## What was tried
Single runs on a **busy machine** (load 50 to 110 on 32 cores), all with [the door](the-door.md).
`twinlab bench herd --sessions 2000 --cores 4 --event restart --deadline 15s`, with Argon2id. Seven eighths of four cores is three, so 75% is the ceiling here, and 87.5% on eight.

| hashes at once | logins a second | of the cores' hash rate | ack p99, ms |
| --- | --- | --- | --- |
| half of the cores | 24.5 | 56% | 22 |
| seven eighths, for anybody | 31.3 | 69% | 47 |
| seven eighths, once passwords prove right (chosen) | 27.7 | 65% | 49 |

The hash rate is measured before the run, so on this machine the share is rough.

The wrong guess was that one spare core is enough under attack too. Guessers also bring a storm of connections, which takes that core. The others' delivery p99 in
`twinlab bench bully --cores 3 --duration 6s`, in ms, with a figure for each run:

| | `botnet` | `guess` | `spray` |
| --- | --- | --- | --- |
| before the door | 49, 45, 56 | 42, 40, 36 | 21, 37, 26 |
| seven eighths, for anybody | 118, 123 | 189, 59 | 129 |
| chosen | 84 | 29 | 53 |

That machine failed `spray` on login times with every build, and `botnet` in all runs but one from before the door. A quiet one has yet to confirm that the chosen design does no worse.

## The design
The old bound holds until eight passwords have proved right without the verifier falling idle. A wrong one undoes four. So a crowd with a few stale passwords
gets the cores, and guessers don't.

Memory is 32 MiB for each hashing core, and at least 256. That covers our own Argon2 (19 MiB). Dovecot's, of 64 MiB, gets about half of the cores.

## The last eighth
At first an eighth stayed free, because Go's scheduler has no priorities: with every core hashing, each step of a delivery would wait for a time slice. Eight cores then gave 77 to 81% of their hash rate, and two could give only 50%.

But the kernel's scheduler does prefer a thread that has been asleep. So a crowd now gets every core, and until the verifier is idle again Go runs more threads than there are cores: one, and a quarter, which the collector may take.
`herd --sessions 1500 --cores 2 --event restart --deadline 15s`, one run each on a busy machine:

| | logins a second | of the cores' hash rate | ack p50; p99, ms |
| --- | --- | --- | --- |
| fcbe0728 | 17.5 | 44% | 3.4; 23 |
| every core, and more threads | 32.5 | 82% | 5.1; 30 |

With bcrypt on three cores it was 87%, and ack p99 was 28 ms. Side b's cores were over 95% busy in both runs. The rest is the handshakes, the SELECTs and 100 deliveries a second, of which the last weigh less on more cores.
Two costs: under a CPU quota the extra threads can bring on throttling, which was not measured, and after the first crowd Go no longer follows a quota that changes. Our own pools never did.
Giving the hashing threads a lower priority was not built: on a shared host they would starve, and hold up the collector's pauses.

The 77 to 81% on eight cores has not been measured since. Two later runs on two cores, at a load of 70 to 95, gave 70 and 65%, with side b's cores 96% busy.
In a profile of the second, Argon2 had 85% of that, and nothing else over 4%. So most of what is missing there is hashes that ran slower than when the rate was taken, which was itself 38 and 52 a second. Only a quiet machine can say whether any of that is ours.
