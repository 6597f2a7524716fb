# RQ1: after a MOVE to a shared folder, a user who has clients on one side only waits out the lease

**Fixed.**

- **Found by:** an independent check of clients' records against the promises.
- **Showed:** each of eight users moved a message to a shared folder, and the peer froze. Their next STORE waited 2 s. It takes 0.26 s now.
- **Cause:** the worker that finishes such a move runs on both sides, and its look at both accounts declared an interest, as a client's would. So did the worker that sends redirects and replies.
- **Fix:** a call that only learns facts needs no interest, whoever makes it. A delivery's never did.
- **Test:** `TestAWorkerDeclaresNoInterest`.
