# BH4: `pair reclaim` lifts an account's legal hold, and says nothing

**Open.** Rank 2. Found by an independent test of legal holds.

- **Promise:** D52: only a release lifts a hold.
- **Shows:** an account was placed on p2 before its own pair, p1, joined. It is put under a hold, with exit 0. The operator then runs `pair reclaim p1`, as "Mail on two pairs" says. The account now has no hold: `mail expunge --purge` exits with 0, and the mail is gone.
- **Cause:** the hold is a note in one pair's copy. `reclaim` and `--assume` change the owner in the directory, and carry nothing. By reading, step 3 of that section then asks for `--release-legal-hold --pair p2`, of which grow.md says "The owner's hold stays". That removes the last trace.
- **In 1.1.0:** yes.
- **Idea:** both commands first ask the losing pair, as `AskToErase` does, and set the hold on the new owner, or refuse until it has one. `--release-legal-hold --pair` says so if the owner has none.
