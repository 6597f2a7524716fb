# A dense pair under long load

Run by the author of `twinlab bench dense`. [The manual](../../cmd/twinlab/README.md) says what that does and checks.
In all but [the last run](#the-release) both servers and the lab shared five cores, on a busy machine. Passwords were plain, there was no TLS, and new mail had 2 KiB.

## How answers are checked
Each session has accounts that no other opens, so it knows their flags and folders. With no fault, every answer must be current. At all times, a UID must name the message that it first did.
A change that got no answer, or was to new mail just as a fault began or ended, is unsure: it may be made or not, but alike on both sides. At the end both servers are killed, and each is read alone.
Long waits and growth are reported, and fail nothing. `twinlab chaos` checks more, but keeps every event, which would not fit an hour of this.

## Eighteen minutes of everything
551cca89, with `--depth 8 --commands 4000 --live 200 --duration 18m`: 100,000 accounts, 848,000 old messages, 15,000 sessions, four kills, five cuts and a rebuild.
**No answer was wrong or refused** in 4.3 million commands, 216,000 deliveries and 316,000 changes; 1,440 more were unsure. No link ended without a fault.

| side a's medians, since its restart in the first quarter | second quarter | third | fourth |
| --- | --- | --- | --- |
| memory, MiB (the peak was 2,333) | 1,877 | 1,998 | 1,948 |
| heap, MiB | 609 | 714 | 686 |
| goroutines, beyond one a session | 4,961 | 4,839 | 4,228 |
| open files, beyond one a session | 359 | 285 | 375 |

- **Nothing leaked.** The goroutines are those of sessions in IDLE. Between two heap profiles the cache of summaries grew most, and that is bounded.
- **Miss: 11,562 commands took over 3 s,** and the longest 6.4. They came as all sessions first logged in, and just after a link ended or returned. No delivery took over 2.4 s.
  On a new link each account's first command needs a join, and these cores could not make 4,000 of those a second. We guessed that sessions in IDLE were the crowd, but a dump showed only real commands.
  The lab added to it: once a lease had held its clients up, they stayed in step. That is mended, and the run was not repeated.
- The pair was safe 3 to 10 s after each outage of 33 s, and 40 s after the empty disk.
- The servers took 2.7 cores together. The profile is flat, with 22% in system calls.

## The other runs
| | result |
| --- | --- |
| 10,000 commands a second on 2,000 sessions, 20 s, no fault (72cb05cf) | Right. 9,785 a second on 3.3 cores; p50 1.8 ms, p99 238 ms. |
| 19,000 sessions, 30 s, side b killed (72cb05cf) | **Failed, by the lab's mistake:** a client slept through the whole fault, and its dead connection counted as a refusal. Only a session whose own server was killed is now excused. |
| the same, and the same seed, after that | Right. 1,043 MiB at most, and the longest wait 2.0 s. |
| 2,000 accounts, 60 s, four faults | Right, with no long wait. |
| two with [a catch-up's pauses](../bugs/N2-a-busy-host-catches-up.md) forced on | Right, with no long wait. |

## The release
256f2f4f, with `--mean 2048 --depth 15 --duration 31m`, once: 100,000 accounts, 1.55 million old messages, 15,000 sessions, 9,774 commands and 500 deliveries a second. It had four kills, five cuts and a rebuild.
Both servers and the lab shared twelve cores and one disk, while other checks kept the rest of the machine full.
**No answer was wrong or refused** in 18.2 million commands, 929,000 deliveries and 1.3 million changes; 1,505 more were unsure. No link ended without a fault.

| side a's medians, since its restart in the first quarter | second quarter | third | fourth |
| --- | --- | --- | --- |
| memory, MiB (the peak was 2,565) | 2,052 | 2,070 | 1,872 |
| goroutines, beyond one a session | 4,359 | 3,995 | 3,410 |
| open files, beyond one a session | 423 | 443 | 451 |

- **Memory levelled off.** Side b's other open files went from 337 to 672 with its rebuild, and then to 730. We suppose that those are its new tables, but did not look.
- **Miss: 81,225 commands and 10 deliveries took over 3 s.** They came at the first logins, and around each fault and repair, where the longest took 3 to 14 s.
  **At the end of the rebuild the longest took 28 s.** The lab doesn't say on which side, and we have not traced it.
- The pair was safe 12 to 22 s after each outage of 57 s, and 103 s after the empty disk.

**Not run:** a whole hour, and as many messages as the disk holds.

## Tracing the long waits
The lab counted a user's whole turn, which can be five commands, and printed `result=ok` whatever that took. So the counts above may be too high.
It now times each command, says on which side and in which fault the late ones were sent, and ends with `result=missed`.

One run, with `--mean 2048 --depth 15 --duration 120s --faults kill-b,rebuild --mailboxes 30000 --sessions 5000 --commands 3300 --live 160`.
Both servers and the lab shared four cores of a machine with a load of about 100, so **it was starved, and gives only a lead**. Turns took up to 8 s at the first logins, 20 s around the kill, and 65 s in the rebuild, while the median mostly stayed under 0.3 s.
We stopped it when the rebuild had not ended after 400 s. That build printed its `late` lines only after a whole run, so we have none from it.

- We took 50 goroutine profiles of each side, from 100 s into the rebuild, which was after the worst waits. In about half of side a's, hundreds of sessions were **queueing for a busy account's turn** (`fairness.cores.acquire`): up to 1,963, and 884 on b.
  At most 151 waited for the peer or the rebuild (`call.admit`).
- No account of this load is busy: each sends a command every 1.5 s. But work is measured by the wall clock, with a step's wait for its lock or a processor, and 25 ms make an account busy.
  So we suppose that one stall makes thousands of accounts busy at once, and that they then queue for a few cores. The runs below test that.

### On 32 reserved cores
bb528ba6, with `--mean 2048 --depth 15 --duration 120s --faults kill-b,rebuild`, three runs of each build in turn. Both builds wrote a goroutine profile every 1.5 s.

| | as it is | no account is ever busy |
| --- | --- | --- |
| commands over 3 s | 148; 0; 0 | 0; 0; 2 |
| the longest of those, s | 3.5 | 3.1 |
| a user's longest turn, s | 3.7; 3.2; 2.9 | 3.3; 3.4; 3.2 |
| the longest delivery, s | 2.0; 1.8; 2.2 | 2.0; 2.2; 2.1 |
| CPU seconds that the host withheld | 1,213; 23; 6 | 36; 8; 6 |

Every late command was sent to side a as b was killed. None was late in a rebuild, or at the first logins. So the 28 s at a rebuild's end did not repeat in six runs with enough cores, and stays untraced.
The worst run was also the one on a noisy host, so these runs can't show that the queue for cores costs anything. [DP1](../bugs/DP1-a-dense-sides-queue-adds-to-the-lease.md) has the cause.
