# LO5: A FETCH that sets \Seen and a large APPEND behind it wait for each other

**Fixed.** Rank 3. Found by an independent test of the wait for a client's receipt, at f1d595ec.

- **Promise:** D19: pipelined commands get the answers that each would alone. It takes a client that writes both before it reads.
- **Shows:** a client writes `FETCH 1 BODY[]` of 500 KB, and an APPEND of 10 MB with LITERAL+. After 20 s its write has not ended. By the code it stays so until the write timeout of five minutes. With `BODY.PEEK[]` both end at once.
- **Cause:** `awaitReceipt` (imap/session.go) reads nothing until the client's machine has all. That machine's buffer is full, and the client is still writing.
- **1.1.0:** does not have it at this size, as the server's own socket took the answer. An answer of many megabytes probably blocked there too. It came with f1d595ec.
- **Fix:** once the wait has lasted 0.4 s, the session reads the client's further input into memory. Going on, and storing `\Seen` later, was not taken: a pipelined SEARCH or STORE would get another answer than it would alone.
- **Cost:** up to 64 MiB more for an account, apart from its commands' memory, which they may be waiting for. A client that writes more than that before it reads still waits, as does one whose answers don't fit in the server's socket.
- **Test:** `TestAClientMayWriteAllItsCommandsBeforeItReadsItsMail`.
