# X3: mail whose redirects were all refused was in INBOX once for each of them

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** three redirects that the relay refused left three copies in INBOX.
- **Cause:** the copy's identity followed from the post's, which has the address in it.
- **Fix:** a post carries its delivery's identity, and the copy takes that. So it is also the same message as one that the other side, or another alias, has put in INBOX.
- **Cost:** a new field in a post. Those that an older server queued still come back one by one.
- **Test:** `TestMailWhoseRedirectsAreAllRefusedIsInTheInboxOnce` (test/sieve).
- **Attack:** held. The copy in INBOX also gives way to one that a script has filed there for `user+Folder@`.
