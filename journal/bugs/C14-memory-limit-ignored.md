# C14: A container's limit on memory was ignored

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** by reading: the cache was 320 to 1,024 MiB by cores alone.
- **Cause:** nothing read the cgroup.
- **Fix:** automemlimit reads it. The cache is at most a quarter of it, but 96 MiB at least, and Go's soft limit is 60%. Those shares were chosen, not tuned.
- **Cost:** two small modules. A limit that changes counts from the next start.
- **Test:** `TestTheCacheFitsAContainer`.
