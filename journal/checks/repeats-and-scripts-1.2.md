# A test of the fixes to the core, Sieve, LMTP and IMAP

An independent test at f9e95afe, on real processes. It found DC1 to DC6. Each showed at least twice, passes its control, and was also run on 1.1.0. No build of 2b23a2a5 was run.

## What held
- **CT2:** 30 pairs of actions on a first delivery and its repeat, in both directions, and with 1.1.0 on either side. The sides ended identical. But see DC3 and DC4. A tombstone of 1.1.0's still takes the other message, as CT2's page says.
- **RP5:** 36 pairs of actions on a repeat and its retry, after uneven pruning. None was doubled.
- **RP3:** three runs of 120 random large moves, appends, expunges and renames on a lone side, with kills and broken catch-ups. Two had a peer on 1.1.0. Each listing matched a model.
- **RP11:** 32,000 deletions in an outage, then QRESYNC from before them. It was right on both sides, beside 1.1.0, and after a restore.
- **CL8:** ids through chains of renames, rival creations, a rebuild, and a move there and back. No id was shared after a meeting.
- **LO3:** ten scripts of 1 MB crossed to either release. No `TRYLATER` was left after a rebuild or a restore.
- **V12:** either side lost after `--more`, and declared gone, then changes, a new disk or the old one, and a last import. Nothing was lost, doubled or revived.
- **LM3:** 400 deliveries to two recipients, 16 at once on both sides, left no second copy or reply. Beside 1.1.0 the race remains, as its page says, and no mail was lost. Beside a frozen peer a delivery took under 2 s.
- **LW1:** after a plain restart alone, `+Junk` ahead of another recipient got 250.
- **LO5:** NOOP, IDLE, APPEND, SEARCH, and LOGOUT with a half close, behind a FETCH that the client had not read.
- **CL11:** searches and previews are right after an upgrade from 1.1.0.
- The first scripts of RP4, RP5, V12, K87, N7, LM6, LM7, CL9 and CL11 pass, in one run each.

## Small things, with no script
- docs/runbook/migrate.md says on line 41 that `declare-gone` opens half-imported accounts, and on line 43 that it does not.
- A lone side "lets clients read" such an account, but `FETCH BODY[]` of an unread message gets BYE.
- `SEARCH TO` misses a pasted list in which only some names have quotes, and `FROM` a name with escaped quotes. So does 1.1.0.
- LO3's `TRYLATER` lasts after `declare-gone`, and also refuses to turn a script off.

## Not tried
- PC1 and N7's seals were read, and nothing new was run. CW1 and SM1 were not run. RP4, K87 and CL9 had only their first scripts.
- RP4's resumed bodies beside 1.1.0. LO5 under TLS or COMPRESS. CT2 with three deliveries, or a lost disk.
