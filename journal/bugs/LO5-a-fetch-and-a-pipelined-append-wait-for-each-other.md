# LO5: A FETCH that sets \Seen and a large APPEND behind it wait for each other

**Open.** Rank 3. Found by an independent test of the wait for a client's receipt, at f1d595ec.

- **Promise:** D19: pipelined commands get the answers that each would alone. It takes a client that writes both before it reads.
- **Shows:** a client writes `FETCH 1 BODY[]` of 500 KB, and an APPEND of 10 MB with LITERAL+. After 20 s its write has not ended. By the code it stays so until the write timeout of five minutes. With `BODY.PEEK[]` both end at once.
- **Cause:** `awaitReceipt` (imap/session.go) reads nothing until the client's machine has all. That machine's buffer is full, and the client is still writing.
- **1.1.0:** does not have it at this size, as the server's own socket took the answer. An answer of many megabytes probably blocked there too. It came with f1d595ec.
- **Idea:** if the client's window is closed and its input is waiting, go on, and store `\Seen` when the receipt comes. Or record it as a cost in receipts.md.
