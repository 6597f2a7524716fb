# Keys, and accounts that go away

**The problem.** Mail was stored under the account's name, and each side believed its own passwd-file. Three things followed, all reproduced with real
processes: a name in one file only got 550 on the other side; after `account remove` and `account add` the new owner read the old owner's mail, under the same
UIDVALIDITY; and nothing ever ended a session or freed a removed account's space.

## The key
| option | why, or why not |
| --- | --- |
| A random id | Sides that are apart would pick two. |
| A hash of the name | The first plan. Every log line, status and error would need a table to turn it back. |
| **The name, then `name*1`, `name*2`** | As good as a hash for agreeing apart, and it can't collide. Its price is that an erased account's name stays in the record. |

Only `auth/key.go` knows that form. A source with stable ids can return any key without a NUL in `Account.AssignedKey`. A rename is a new `Name` in a key's
history entry, which `roster` already holds lines to. What both would add is a table behind `auth.NameOf`, and one behind `Share.WithKey`.

**UIDVALIDITY.** Both sides must give a new key the same first one, perhaps with no server running. The time of the command fails that, as it is run on each side in
turn. So generation *n* begins *n* × 2^20 above the pair's first. That is not always enough (a lost disk alone jumps 2^20), so the home side notes in the removal's record
which generation is, and `account add` skips to it.

## Two files
Copying one file over the other would undo hand edits, and turn a lost line into a removal. So only commands travel. Each leaves an entry for its key beside the file;
the sides merge entries (erased is final, then the count of removals and restores, then the time), and change only the field that the command did. Lines that differ for any other
reason are reported, never repaired. The sides compare 256 digests on each new link, after a change, and before any 550.
At first they did so four times a second. That hung every benchmark, since those wait for a quiet link.

We first meant to put the line in the entry. A line that was edited by hand after the command would then have reached the peer without its `allow_nets`. Now the present line is sent.

The design asked for both sides to be present when a name is reused. But scripts run the commands on each side in turn, or with no server, and must go on working. So we allow it,
and guard the one way in which it loses mail: a side that hasn't heard delivers to the old key, which is later erased. Such mail is noticed by its date, and stops the erasure.
Handing it to the new owner by itself would trust two clocks with somebody's privacy.

## Erasing
The tombstone lies outside the data folder, and the deletion is the `Vacate` that a move uses. So replication needed no new rule: whatever comes back is emptied again.
A wrong guess: that this also gives back all the space. An old disk sent 1 MB of an erased account's bodies without their messages, and nothing told the collector, which
would have found them in its hourly pass. It now makes a pass after each new link, on a pair that has erased accounts.

## What it costs
Two processes on one busy machine (load average 50), one run each. `add` is the whole command, which now waits for both sides.

| accounts | first 550 after the start | private memory | `account add` |
| --- | --- | --- | --- |
| 5,000, before | 0.11 s | 12 MB | 0.04 s |
| 5,000 | 0.15 s | 14 MB | 0.07 s |
| 400,000, before | 0.33 s | 28 MB | 0.17 s |
| 400,000, with the known names in a map | 3.3 s | 155 MB | 6.1 s |
| 400,000, with them as text | 1.1 s | 73 MB | 3.2 s |

Mail for a name that is in the file waits for none of this: its first 250 came after 0.26 s.
