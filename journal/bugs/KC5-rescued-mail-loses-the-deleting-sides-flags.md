# KC5: rescued mail loses the flags that the deleting side gave it

**Open.** Rank 3. Found by an independent test of the core.

- **Promise:** B8, D12 (each flag ends as its last change left it) and D13 (its flags follow it, but for `\Deleted`).
- **Shows:** the sides are apart. On a, a user reads, answers and unflags a message, and then expunges it. On b it is moved to Work, so it is kept. After the meeting it is unread, unanswered and flagged. Nobody changed those flags on b.
  Without the expunge, all three changes follow it. Random partitions showed this in about one account of a hundred, also for moves to another account.
- **Cause:** `messageAt` in internal/core/merge/order.go leaves out the lines of a message that was deleted later. `rescue` in facts.go makes the new message from the mover's fact alone.
- **1.1.0:** yes.
- **Idea:** the tombstone now has `Deletion.Flags`. With their stamps, `keepAsNew` could merge them.
