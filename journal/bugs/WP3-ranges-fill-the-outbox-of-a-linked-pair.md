# WP3: ranges fill the outbox of a linked pair with hundreds of megabytes that the peer has confirmed

**Open.** Rank 3. No fix has been tried.

- **You see:** The outbox takes up to 500 MB of the disk.
- **When:** A client flags thousands of messages, thousands of times.
- **What to do:** Leave that much room.
- **Found by:** an independent test of the write path and storage.
- **Cause:** by reading: `copier.add` (store/outbox.go) counts a range of 60 KB as one line, and `worthRenewing` waits for 16,384 lines.
- **A lead:** count bytes, or a range's positions.
- **Test:** its script in test/known, which is expected to fail.
