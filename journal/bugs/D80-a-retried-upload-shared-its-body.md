# D80: a retried upload shared its body with the attempt before

**Fixed.** It was never released.

- **Found by:** the race detector.
- **Showed:** a data race in the follower, against a bucket that throttles. The retry could lack some of its bytes. Its length and MD5 would then have it refused, so no wrong object could be stored.
- **Cause:** a bucket may answer before it has read all, and net/http goes on reading the request's body after that. minio-go rewinds the same reader for its retry.
- **Fix:** each attempt only borrows the reader, until it fails or its answer is closed (`target/attempt.go`). minio-go does one of those before it rewinds.
- **A second reader** found the fix sound, with one flaw. The attempt that had lost its body read an EOF, which only the stated length kept from passing for the body's end. It now reads an error.
- **Test:** `TestARetriedUploadIsWhole` (`internal/ops/backup/target`). It needs no race: its transport reads the first attempt's body during the second.
