# LMTP: our own server, not go-smtp

**The problem.** A pair should take 25,000 deliveries a second, and store exactly the bytes that it was sent. We first
chose `emersion/go-smtp` v0.26.0, but had measured its DATA reader at 157 MB/s a core: five cores for 25,000 messages of 32 KiB.
Postfix sends LMTP mail by DATA, never by BDAT, so that is the path that counts.

**What was tried.** Both, with a store that drops what it reads. Commit 48775fb has the two side by side:

    go test ./internal/frontend/lmtp -run Library -v -bench . -cpu 1 -count 3

Microseconds for one delivery over loopback (log-normal sizes, mean 32 KiB), client and server together on one core, three runs:

| | DATA | BDAT |
| --- | --- | --- |
| go-smtp, with no line limit | 252, 195, 214 | 48, 43, 42 |
| ours | 34, 31, 31 | 25, 27, 25 |

go-smtp reads DATA a byte at a time, and writes each reply by itself. Ours searches the buffer for dots (base64 has none),
copies whole runs, and writes replies when it has no more commands to read.

The same command shows a second reason. After `CR CR LF`, go-smtp doesn't see that a line has begun. It leaves the next line's
stuffed dot in the message, and if the message ends so, it misses the end and waits until it times out. Mail that went through a
line-end conversion twice looks just like that.

**Chosen:** ours. The price is a protocol to maintain; it has dialogue tests and two fuzz targets.

**Choices inside it**
- Only CRLF ends a line. `LF . CR LF` and its relatives are message bytes, so there is no SMTP smuggling.
- No `Received` or `Return-Path` header is added. A retry on the other side then has the same bytes, and so the same identity.
- When a chunked message can't be stored, its remaining chunks are still read and the refusal comes after the last, once for each
  recipient. Refusing early is allowed, but the chunks already under way would then get 503, which a sender may take for a bounce.
