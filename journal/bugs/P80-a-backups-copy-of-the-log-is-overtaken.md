# P80: a backup's copy of the log is overtaken

**Fixed.** It was found by reading, while [padding the log](../a-cheaper-delivery.md), and has not been seen on a running server.

- **Would show:** now and then a backup of a busy server fails with "the copy of the metadata is not sound", though nothing is damaged.
- **Cause:** Pebble copies the whole of a log's file, and a reused one is longer than what has been written to it. If the copy passes that end and is then held up, the writer overtakes it.
  The copy has a hole, followed by records that say that the hole had been synced.
- **Fix:** a log is copied only as far as it had been written when the copy began. So a backup no longer holds what the file had in its earlier use either.
- **Test:** `TestTheCopyOfAReusedLogIsNotOvertaken`.
