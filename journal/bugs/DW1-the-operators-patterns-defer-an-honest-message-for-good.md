# DW1: five of the operator's patterns defer an honest message for good

**Open.** Rank 2. Found by an independent test of the fix for DC1, at 51c3aebe.

- **Promise:** D15, D26. sieve.md says that a hundred ordinary `:regex` keys can each read 8 MiB.
- **Shows:** the operator's `before` script has five rules like `body :text :regex "[0-9].{0,40}(bitcoin|wallet)"`. DC1's message, with a table of 6 MB, gets `451 4.2.1` on both sides. No retry can help, so the MTA bounces it in the end. A table of 0.2 MB is taken.
- **Cause:** `run.spend` (sieve/effort.go) spares only a user's script. A walk that has given up its memory (`regex.follow`) pays for every live path at every character, so a few such patterns use up `maxReading`.
- **1.1.0:** takes the message. So an upgrade makes mail bounce that came before.
- **Idea:** look first for the literals that every match needs. The table has none of those words, so no walk is needed. Where one is found, a pattern of bounded length need walk only around it.
