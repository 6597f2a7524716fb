# The tail of a catch-up

**The problem.** With a round trip of 20 ms, a fifth of a working day was current in 5 s, and safe after 170. Our usual benchmark had no round trip and no deletions, so it hid that. A review of 43dbbf6a found two loops that run after all live mail has crossed:
- Deleted mail was copied for eight accounts at a time, at three round trips and a sync each. A rebuild asked about every account, even one with none.
- Last logins came 500 to a round trip, and the asker then slept ten times as long.

## Options
| option | why not |
| --- | --- |
| 512 accounts at once, and no sleep (the review's trial) | A link takes 32 calls at once, and none is paced. Answers of 200 KB each would fill a narrow link ahead of the heartbeats, and hold up the operator's calls. |
| Deleted mail in the account's snapshot or rounds | It would hold up live mail. And the list of bins that are behind is needed anyway, for bodies that come late. |
| Another connection in the link | The handshake counts them, so 1.2.0 could not link. |
| A *download*: a call whose answer comes in parts | Chosen. Its pieces wait for the link's window, like any backlog, and other calls go between them. The caller says how much room it has. |

One request names a page of 1,024 accounts, and 16 are under way. The peer sends their records with no pause. The bodies of eight parts are fetched meanwhile, and each part is stored in batches of steps, as joins are.
The step that stores an account's last records also takes it off the list, and one sync ends the pass. The counts bound memory, and pace nothing.

## What else the story found
`TestRoundTripsInARowDoNotGrowWithTheAccounts` runs on the fake clock, where work takes no time, so a catch-up lasts as many round trips as it makes in a row.

| | it was | now |
| --- | --- | --- |
| Bins under a legal hold | On every link, one call for each account, and two more back. | One request, and the same pipeline. |
| The peer's stand-in folder | Unpaced pages of 1 MiB, one call after another. | One download. |
| A replaced machine or a spare | One account after another, at up to five round trips and a sync each. | The visit *forks* into 512 branches. |

A branch is a visit like any other, so no rule of a hand-over has changed. To send ahead on one connection would have been less code, but an offer's bodies follow its answer directly, and a refused part must not be overtaken by the next.

**A wrong guess.** Branches that each wrote their own frames took 81 round trips for 404 accounts. Sharing writes took that to 29, as only 16 branches read a body at once, and each waited for its write. With a queue and one writer it is 6.

**Left as it was.** A 1.2.0 peer is asked for one account at a time, 16 at once. The one offer of all bins after an upgrade from 1.1.0 takes a round trip for each.

With downloads and branches turned off, and so 16 bins at once, the story's 404 accounts take 41 to 64 round trips, or over 600 under legal holds and in a hand-over. They now take 6 to 20, and four accounts take 1 to 12.

## What it gains by itself
Both sides and the lab shared four cores of a busy machine. Each figure is one run of `twinlab bench catchup --mean 2048 --round-trip 20ms`, in seconds, with every answer right.

| current; safe | before | after |
| --- | --- | --- |
| `rebuild`, 20,000 accounts | 3.2; 59.6 | 3.2; 3.7 |
| `day`, 3,000 accounts and 45,000 changes | 2.2; 24.1 | 1.5; 1.9 |
| `day`, 200 accounts, 10 Mbit/s | 1.0; 5.0 | 1.0; 4.4 |
| `rebuild`, 2,000 accounts, 10 Mbit/s; the second beside other work | 1.8; 10.9 | 2.8; 5.9 |

With the other changes of that day, a rebuild of 1,000 accounts at 10 Mbit/s went from 1.2 and 1.3; 5.6 and 5.8, to 1.3 and 1.4; 3.1 and 3.2. So it is current a tenth later, probably as the last logins no longer wait. `deep` at 10 Mbit/s is as it was: 5.3 and 5.4.

## What is left
**The tail is now CPU.** 15,127 deleted messages took 0.69 s, and 100 µs each on the side that copies them. The profile is flat: a quarter is steps, and an eighth storing bodies. Its floor is two round trips and a sync.
At a larger size that proved wrong: most of it was [a read for each body](deleted-bodies-cross-with-their-neighbours.md).
A rebuild still takes a step for each empty bin, which is about 0.5 s for 20,000 accounts. A snapshot could say that its bin is empty. That was not built.

**The link is full.** These have `--mean 65536 --link-mbit 1000`.

| shape | round trip | plain copy, s | safe, s | over the copy |
| --- | --- | --- | --- | --- |
| `deep` | 20 ms | 7.5 | 8.2 | 1.09 |
| `deep` | 80 ms | 7.6; 19.0 | 9.6; 21.0 | 1.25; 1.11 |
| `wide` | 80 ms | 7.0 | 9.5 | 1.35 |
| `split` | 80 ms | 3.6; 9.5 | 6.1; 12.7 | 1.68; 1.34 |

Each further second of the copy adds 1.01 s to `deep`, and 1.13 to `split`, whose cores were short too. The rest is a start of about 2 s at 80 ms. Of that, 0.4 to 0.6 s pass before the first byte. By reckoning, the window takes 0.7 s more to double from 64 KiB to 10 MB, which the lab's plain copy is spared.
So nothing was changed there. The full sizes, whose copies take minutes, were not run.
