# US3: a side that never took its seat is refused for good, and never wiped

**Open.** Rank 3. No fix has been tried.

- **You see:** A host keeps a refused copy of a pair, and `fleet rotate-keys` waits for it.
- **When:** It lost power just as a `side move` to it ended.
- **What to do:** Run `twinbox side discard` once the pair is safe.
- **Found by:** an independent run of a fleet of hosts, by the manual.
- **Cause:** the machine never registered, so `Vacate` doesn't list it as former. `Pair.Task` wipes on `MayWipe && IsFormer`, or if the copy is `Unused`, and it reports neither.
- **A lead:** drop a copy that has never been seated and has taken no mail, once the pair is safe.
- **Test:** its script in test/known, which is expected to fail.
