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
