# Daily work

**Problem.** A Dovecot site searches, moves and expunges with `doveadm`, empties Trash by age, and trains its spam filter from moves. Each must work on a pair without losing mail.

## Commands are clients
They could have gone by the facts, which would show nothing and so never cause a promotion. But then they need rules of their own for waiting, for bodies that haven't come, and for
deletions that cross moves. As clients of `backend` they have IMAP's, which are tested. The price is `--apart`: `search --all` in a partition would look at every folder.

## Autoexpunge
| option | verdict |
| --- | --- |
| Both sides, each by its own clock. | One wrong clock, or one mistyped age, deletes mail on both. |
| Whichever side leads the account. | An idle account has no leader, so each pass would hold an election for every account. |
| The home side, as a client, while linked and caught up. | Chosen. A follower's commands see all that the leader has confirmed, and a deletion that crosses a move rescues the message. |

Each pass asks the peer for its clock and its table, and takes the earlier cut-off. It stops in a folder at the first 256 messages of which none is due, as UIDs rise with arrival.
After a promotion that order may not hold, which can only delay an expunge.

## The Junk hook
Replicating the calls would let the peer make those of a lost machine, but needs a new kind of fact, and an owner for each. A lost training call costs little. So a side keeps its own, in files,
and they hold no copy of the message: a filter that is away for a week would otherwise fill the witness's disk.
I tried the recipe's requests by hand on rspamd 3.4: it answers a repeat with 404, so a 4xx is not tried again.

## `account set` on a lone pair
I first recorded it like `account passwd`, as the account's latest command. The peer then copied only the password, so the quota never arrived. Copying the whole line would have let a quota
set on one side undo a new password set on the other while apart. So the history has a second time, for the quota and the members alone.
