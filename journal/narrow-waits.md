# What clients waited for on a narrow link

**The problem.** `twinlab chaos` broke `prompt` at 256 KiB/s, with a flood and without. We had a server print, twice a second, the bytes of each stream, the state of
[the window](one-window.md) and where each client stood. A lease is 2 s, so a client that has waited one second when the link breaks is already too late.

## What we found
| | cure |
| --- | --- |
| Rounds alone took 60 to 80% of the link, so an outage's facts and verdicts crossed in what little was left. | They are compressed (`replica/pack.go`). |
| When a catch-up's facts had come, hundreds of new bodies were pulled as if deliveries were waiting for them, ahead of the verdict. | A notice says that none is (`PeerWentAhead`). |
| Every listing fetched the same headers again. | They stay in memory until the body comes or the link ends, 32 MiB at most. |
| A listing that met a broken link read its next 128 bodies whole, a round trip each. | It asks for headers again. |
| Each new link, and each lull, let 128 KiB of pushes in. Headers queued behind those, and verdicts behind the headers. | None while facts wait on a path that may be narrow, and few once any were late. Headers go round them. |
| Frames that ended together made the link look six times as wide. | A rate needs 64 KiB, or 250 ms. |
| Bodies that nobody waited for kept 32 KiB in the queue, and a round is four trips through it. | They keep to what the path holds. |
| Messages that had been hurried still crossed as backlog too. | Those that have not left are dropped. |

Pieces of 2 KiB for everybody did not help: when the round trip grows, the window takes that for a queue for 8 s, and clients got a few pieces in each trip.

## Compression
| on the recorded short messages of six servers | they shrink to |
| --- | --- |
| One history for the stream. Not taken: a user who can watch the link could guess at another's folders and scripts. | 40 to 43% |
| The last KiB of the same account as a dictionary. **Kept.** | 47 to 50% |

Packing and unpacking one takes 5 µs. Nothing guesses at the link's width: messages are packed while it carries under 2 MiB/s, for then it is narrow or the servers are idle.
`twinlab bench steady` did not change, flat out or at 100 a second.

## The runs
By the author, on four cores of a busy machine, once each. The figures are waits over 3 s, and the longest.

| `twinlab chaos --faults all --timing --duration 3m` | [before](checks/second-design-check.md) | 21a05a8 | 5bdbc02 |
| --- | --- | --- | --- |
| `--pace 20ms --accounts 12`, seeds 203, 17201, 20202 | some, 5.9 s | none in 20202 | none |
| `--flood 400`, seed 301 | 40, 9.6 s | 16, 9.4 s | none |
| seed 302 | 14, 5.3 s | 1, 3.3 s | 1, 5.0 s |
| seed 303 | 18 | none | 1, 3.1 s |

Seeds 203 and 17201 also passed here before any change, so they prove little. We worked with a harsher lab, whose every fault is 256 KiB/s with a crash or a cut on top.
A minute of that (seed 3) went from 2 such waits to none without a flood, and from 30 of up to 5.0 s to 5 of up to 3.6 s with one.

## What is left
- **After an outage under a flood, the link is full of what clients need.** Four seconds leave the busiest account some 250 KB of packed facts and verdicts, and live mail's rounds and notices take half
  of the link. Most of that is hashes and identities. A verdict could leave out the hashes, but a follower that has deleted the message no longer has its own.
- **Both waits on 5bdbc02 were on a wide link**, in a flooded folder, while a disk was being rebuilt. We have not traced them.
