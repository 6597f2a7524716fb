# Cyrus as a second rival

## The problem
Every comparison was with Dovecot 2.3. The review of 50b7ed17 found that Cyrus 3.6, with one master, needs about half of Dovecot's CPU to catch up.
So we were measuring against the weaker rival. The review ran Cyrus from a shell script, outside `twinlab bench`.

## Choices
| question | chosen | instead of, and why |
| --- | --- | --- |
| How to run it | A product in `lab/pair`, sharing `rival.go` with Dovecot. | Calling the script: it has fixed ports, which tests can't share. |
| How to get it | `.ci/unpack-cyrus` unpacks Debian's packages. | Installing them removes Dovecot. |
| One master or two | One wherever the benchmark needs no write on side b. | A flag, which would let us pick the flattering one. In the review, a catch-up took 27 to 31 CPU seconds with one, and 37 to 46 with two. |
| Streams | Eight, fed by a splitter that deals the sync log out by user. | The stock one: the review's catch-up on a RAM disk took 13 s, against 3.0. |
| Inboxes | Made on a, with no syncs, and the disk copied to b. | Making them on each side would give each two identities. |
| Passwords | Not checked, on loopback. | A sasldb, which needs a Berkeley DB writer. |

The last is in Cyrus's favour, as is turning off duplicate suppression, conversations and the status cache. The splitter is ours, and its CPU counts as Cyrus's.
Cyrus doesn't support two masters, so its wrong answers in `split`, `day` and `day-split` break no promise of its own. Nor has the splitter been ruled out as a cause.

## What failed
- **One master gave no lag figures.** Both of the sender's addresses were side a's, so it took every delivery for a failover. Half of the probes would also have watched the side that took the mail.
- **`day-split` ended at a MOVE:** side b had no Archive. The lab had cut the link after a moment's silence, without looking. It now waits until a rival's side b shows the folders.
- **`day` ended at a refused connection.** With no status to ask, clients moved at once, to a side that was still starting. With few commands a second it didn't show. They now move when mail begins to cross.

## First figures, from a busy machine
**These show that the comparison runs, and little more.** The load average was 63 to 116 on 32 cores. Two runs at a time shared three cores with a compiler.
Each cell is one run; Twinbox (f5e73e72) ran once before each rival. Mail had a mean of 2 KiB, with `--quiet 1s`, which is on a rival's clock, and `--live 50` in the catch-ups.
A slower catch-up also pays for more live mail and more polling.

| | Twinbox | Cyrus | Dovecot |
| --- | --- | --- | --- |
| **seconds to catch up** | | | |
| `wide --mailboxes 200` | 0.97; 0.70 | 26.5 | 11.2 |
| `split --mailboxes 200` | 0.51; 0.43 | 6.0 | 10.8 |
| `day --mailboxes 40 --depth 5 --commands 50` | 1.6; 1.4 | 8.9 | 15.9 |
| `day-split`, the same | 1.4; 2.1 | 9.0 | 6.2 |
| **replicated a second,** `steady --mailboxes 200 --duration 5s --connections 32` | 1,368; 823 | 140 | 98 |
| **CPU seconds for 1,000 messages** | | | |
| `wide` | 1.4; 1.2 | 36.8 | 24.7 |
| `split` | 0.67; 0.85 | 14.9 | 23.8 |
| `day` | 1.2; 1.1 | 12.3 | 14.6 |
| `day-split` | 0.94; 1.0 | 8.0 | 9.5 |
| `steady` | 1.3; 1.3 | 13.1 | 12.7 |
| **wrong mailboxes** in `split`, `day`, `day-split` | none | 16, 1, 1 | 16, 1, 2 |
| **wrong commands** in `day`, `day-split` | none | 4, 3 | 5, 3 |

Nobody was wrong in `wide` or `steady`. Those of Cyrus's wrong mailboxes that were printed lacked a flag; in an earlier `split` it also doubled two messages.
Dovecot's lacked flags or mail, which may only mean that its link fell silent, and the clock stopped, before it had finished.
In each run the first wrong command was a client that changed sides before its mail had.

Cyrus's `wide` is worse than Dovecot's here, the opposite of what the review found. It ran at the highest load, and the cause was not looked for.
Repeat it on an idle machine, at the default size, before quoting any ratio.
