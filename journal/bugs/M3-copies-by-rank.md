# M3: a retry that Sieve filed differently lost a copy to a deletion in another folder

**Fixed.** It is [K5](K5-copies-by-rank.md). `TestDeletingOneCopyOfARetryTakesThatCopyAndNoOther` passes.

- **Found by:** the review of 101206c.
