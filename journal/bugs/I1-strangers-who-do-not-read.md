# I1: a stranger who didn't read escaped the limits on strangers, and could take every connection and file

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** one address held 50 connections where it may hold 10, and users got `BYE Too many connections`. With 4,096 files the server ran out, and stopped.
- **Cause:** eviction took a connection off the lists, but interrupted only its reads. One that was blocked in a write lived for 65 s more. Strangers could also fill a low `imap.max_connections` by themselves.
- **Fix:** an evicted connection is closed after a second, whatever it is doing: a write, a TLS handshake or TLS's goodbye. At most 256 get that second, and the oldest of any more is closed at once, so the rate of the attack doesn't matter.
  One address gets at most a quarter of `imap.max_connections`, and all strangers half. POP3 and ManageSieve already closed the socket.
- **Cost:** in a storm, or on a starved machine, an evicted stranger may miss its BYE. A site with fewer than 40,000 connections allows fewer strangers than `max_address_connections` says.
- **Test:** the tests marked `Bug I1` (`imap`), and the bully's `deaf`.
- **Attack:** nobody was refused in one timed `deaf`.
