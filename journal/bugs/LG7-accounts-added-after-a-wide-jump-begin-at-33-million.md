# LG7: after one wide jump, every account that is added begins at UID 33 million

**Open.** Rank 3.

- **You see:** A new account's first UID is 33 million, which some webmail can't sync.
- **When:** The pair has once lost a machine with no registrar.
- **What to do:** Run [`twinbox renumber`](../../docs/daily.md#close-a-wide-gap-in-uids) for that account.
- **Found by:** an independent test of a lone pair that loses a disk or a machine.
- **Cause:** by reading: an account with no records owes all the pair's jumps (`takeOwed`, internal/core/merge/jump.go), and `renumber --all` visits only those with records.
- **A lead:** let an account with no records take a new UIDVALIDITY in place of a wide jump. Nobody has mail to fetch again. But by reading, an old and empty account's UIDVALIDITY would then change unasked at each such loss, and nothing tells a new account from it. Nor can `renumber --all` just store that it has run: each side works out such an account's numbers by itself, so both must learn of it at one meeting. Neither was built.
- **Test:** its script in test/known, which is expected to fail.
