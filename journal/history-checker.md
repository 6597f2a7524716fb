# Checking a record of clients against the promises

*Written for the first design, whose waits and twelve limits are gone from [the second](second-design.md).*

## The problem
The failure that matters is one lost, doubled or wrongly numbered message among thousands, and it may show for a moment
only. Comparing the two sides at the end misses most of that: they can agree on a wrong answer. So `twinlab chaos` records
every request with its start, end and outcome, and `internal/lab/history` judges every view that any client got.
It was written from the promises and a description of the rules, without reading the server. [test/README.md](../test/README.md) is its specification.

## Choices
These were reasoned, not measured.

- **Not a linearizability checker.** Apart, the pair is rightly not linearizable, and the promises about numbers concern all
  that was ever shown, not a current state. Instead each request gets, for each side, the earliest and the latest time
  at which that side can have known of it. A view must show what had to be known, and may show what could be. Flags and folders are registers
  over those intervals. No search is needed, and each violation names its two events.
- **The record itself proves when the sides are linked.** Asking the server would trust what is being tested, and a fixed
  grace after each fault is either unsound or blunt. Lanes give a proof for nothing: two sides that are alone never show
  one UID, so a new message under one UID on both means that a verdict has crossed.
- **A slow reply counts as a break, unless `--timing` is given.** A starved server really does lose its lease, and then
  rightly promotes. `make test` must pass on a loaded machine; long runs use `--timing`, where nothing is excused.
- **An OK is not enough to say that a change happened.** STORE, EXPUNGE and MOVE all say OK about a UID that another session
  has just taken away. The clients enable QRESYNC and ask for evidence (the FETCH, the VANISHED, the COPYUID); without it the outcome is `unclear`.
- **Accounts differ**, as uniform load excuses too much. Some are read on one side only, so must never be renumbered. Some never rename a folder,
  so that a DELETE's reach is exact, and some never delete one.

## Is the checker right?
- *Sharp:* `TestTales` has a record that breaks each promise, beside the nearest one that is allowed.
- *Sound:* one Dovecot server under both names should be a perfect pair, and we didn't write it. That guess was too kind. With ten users
  at once, 53 of 80 short runs raised alarms, and its log showed corrupted indexes where a folder had been replaced under an open session.
  With no folder changes 45 of 160 still did: doubled mail and lost flags, which look like a MOVE racing with another session.
  With one user in an account at a time, 0 of 160 did. That control is in `make test`.
- *Its own mistakes*, all false alarms: it overlooked an EXPUNGE whose SELECT came before the message; it blamed the server for a BYE
  during an APPEND, when the session's selected folder had been deleted; and it compared dates under a UID that promotion had withdrawn, of which nothing is promised.

## What it found
[Its runs](checks/history-checker-runs.md) have a page of their own: what they found in Twinbox, and in a Dovecot pair.
