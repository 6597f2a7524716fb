# CY6: a side says OK to a change by a promoted UID that only its peer showed

**Open.** Rank 3. 1.1.0 has it too.

- **Found by:** an independent test of the core and clients.
- **Showed:** a client saw a UID on side a in a partition, and deleted by it on b after the promotion. It got OK, and the message stayed. Side a says `NO [EXPUNGEISSUED]`, as the manual promises.
- **Cause:** the follower of a join hears only that the leader's UIDs have vanished, and not which messages they meant. So `Displaced` finds nothing.
- **Tried:** [a vanished UID names its message](CY6-attempt.patch). That cured a small join, and failed twice.
  A large verdict crosses as runs, which drop the names; spelling them out would make its clients wait longer, and widen the moment in which a cut promotes again.
  And a rebuild through the log noted old promotions anew, so the two ways to rebuild differed in five of the first 30 seeds.
- **Idea:** send the leader's old UIDs with the draft, and store none of them with the view.
- **Test:** its script in test/known, which is expected to fail.
