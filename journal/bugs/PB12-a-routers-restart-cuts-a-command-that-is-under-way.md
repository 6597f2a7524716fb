# PB12: a router's restart cuts a command that is under way

**Open.** Rank 3. No fix has been tried.

- **You see:** A large COPY gets no answer but is made, so a retry doubles the mail.
- **When:** It takes over 2 s, and its router is being replaced.
- **What to do:** Delete the second copies.
- **Found by:** an independent test of other projects' bug reports against this one.
- **Cause:** `Session.isQuiet` (frontend/proxy/session.go) takes 2 s without bytes for "between commands". `shedAll` ends such sessions at once, however long the drain.
- **A lead:** a session in which the client spoke last is not quiet. `Shed` has the same test.
- **Test:** its script in test/known, which is expected to fail.
