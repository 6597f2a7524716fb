# Accounts: a passwd file that changes under us

**The problem.** "No such user" makes an MTA bounce mail for good, and the list of users is a file that anything may rewrite, in
place, while we read it. A new account should also work at once, and 400,000 of them should cost little.

**The rule.** A line that is there is believed at once. A line that is missing is believed only when the file has settled:

| the file | a name that isn't in it |
| --- | --- |
| unchanged for 0.5 s | 550 |
| changed just now | waits out the 0.5 s, and looks again |
| the same file, less its last lines | the earlier version answers, or 451, for 5 s |
| emptied or cut inside a line, unreadable, or with a bad line | the earlier version answers, or 451, until it is mended |

Answering 451 straight after every change would be simpler, but each `twinbox account add` would then defer mail that should bounce.
What is left open: a program that rewrites the file in place and stalls at the end of a line, for over 5 s (or 0.5 s, if it has changed
an earlier line). Nothing tells that from a removal. `twinbox account` renames a finished file into place, and has no such gap.

**Memory.** The file's text is kept as it is, with an open-addressed table of line offsets, and a line is parsed when it is asked for.
400,000 PLAIN accounts load in 159 ms and take 17 MB in 12 allocations (`go test ./internal/accounts/auth -bench .`). Longer hashes add their own length.

**Logins.** At first only failures were delayed, so a guesser with many connections needn't wait for the "no". [Fair shares](fair-shares.md) has what replaced that.
