# MR3: A replaced machine's snapshot with its memory says that it has handed over all, though the pair has passed over its mail

**Open.** Rank 2. Found by an independent test of the changed merge and rebuild, at 083610a4.

- **Promise:** B1, D1, and D31: a replaced machine "hands over what only it has". It takes a replaced machine and a slip.
- **Shows:** a's machine is replaced. A snapshot of the old one is resumed with its memory, and gives 250 for a delivery before it reaches b. Its status then says "it has handed over all that it held, so switch it off". The pair says OK, and has the message in no folder, quarantine or bin. If the snapshot's server is restarted before that delivery, the mail is kept.
- **Cause:** DR2's: the run goes on in its old epoch, so its new lines have positions that the pair has heard. `Inherit` (package merge) drops them by `reflects`, and `askIfNeeded` (replica/replaced.go) is content. DR2's fix covers a rebuild, `admit` and `reinstate`, but not `visitAsReplaced`.
  By reading, two more ways end so. A second return to one snapshot is told that it is replaced. And a resumed copy that only took deliveries has no `Used`, so after `admit` `MayHaveMoreThan` has it offer only its log.
- **1.1.0:** has it too.
- **Idea:** if the host knows that the visitor's run went further than the visitor has told it, have the visitor use `offerDoubtfulMail`. Or let the host quarantine each message of a heard line for which it has neither a record nor a tombstone.
