# DW2: an honest table voids a user's script, and its redirect is lost

**Open.** Rank 3. Found by an independent test of the fix for DC1, at 51c3aebe.

- **Promise:** D26: a redirect is never lost. sieve.md says that a hundred ordinary `:regex` keys can each read 8 MiB.
- **Shows:** a user's script begins with `redirect :copy`, and then has five rules like `body :text :regex "[0-9].{0,40}(bitcoin|wallet)"`. DC1's message of 6 MB gets 250, and is not forwarded. One of 0.2 MB is.
  DC1's page names this as a cost. It is LM6's symptom again, and it takes no hostile sender.
- **Cause:** `run.spend` (sieve/effort.go) fails a user's script whose body tests are over `maxReading`, and that drops all its actions.
- **1.1.0:** has it too.
- **Idea:** as for DW1.
