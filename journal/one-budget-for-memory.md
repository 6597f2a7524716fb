# One budget for memory

## The problem
In a container of 512 MiB, which the manual allows, a rebuild got the sound side killed ([OM1](bugs/OM1-a-rebuild-got-the-sound-side-killed.md)).
Go was held to 60% and Pebble's cache to 25%, and nothing measured the sum. We used a review's script: two million small messages in 10,000 accounts,
each side in a cgroup of 512 MiB, a catch-up of 50,000, and then 16 s of a rebuild. The machine was busy, so trust the sizes more than the progress.

## What was tried
The figures are side a's during the rebuild, in MiB. Progress is what side b had written by the end.

| | runs; killed | Go | outside Go | left for pages of files | collections | progress, MB |
| --- | --- | --- | --- | --- | --- | --- |
| fixed shares | 2; 1 (the review: 4; 3) | 291 to 299 | 176 to 210 | 1 to 36 | 108 | 1,760 |
| Go gets what is left, and windows shrink | 3; 0 | 223 to 244 | 200 to 218 | 47 to 71 | 222 to 256 | 810 to 1,040 |
| **and C's free pages are given back** | 5; 0 | 268 to 284 | 107 to 143 | 75 to 85 | 86 to 100 | 1,390 to 1,740 |

We had guessed that the 80 MiB beyond the cache were memtables, kept alive by the rebuild's snapshots. They were free pieces of C's heap: the cache's blocks
have many sizes, and glibc returns only the top of its heap. Measuring alone was safe, but it took the room from Go, which then collected twice as often and halved the rebuild's speed.
`malloc_trim` removes the cause, and the measure stays for whatever else grows.

## The design
`support/memory` measures the process's anonymous memory ten times a second, takes Go's own from it, and gives Go what that leaves of 85% of the limit, between 25% and 60%.
While that is under 60% it trims C's heap, at most once a second and for a hundredth of the time. `memory.Fit` shrinks a size in proportion once the heap may have less than 1 GiB, to an eighth at least.
It sizes the catch-up's window, the room for snapshots, and the caches of summaries, headers and searches. We did not measure the smaller windows by themselves.

Without a container nothing is measured, and on a machine of 2 GB or more nothing shrinks.

## What is left
Go's limit is soft. Sessions and uploads have bounds of their own, which don't follow the budget, so thousands of busy sessions still need more than 512 MiB.
