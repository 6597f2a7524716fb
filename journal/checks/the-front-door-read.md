# The router's proxy, read

Read: `frontend/proxy`, the proxy halves of the three servers, `fleet/route`, `twinbox route` beside that of 1.2.0, and a domain's placement.

## Found and mended
- **A password could go in clear text to an impostor, by default.** Once a side's admin port had shown that it ran 1.2.0, whatever answered at its IMAP or POP3 address got the login.
  That now takes `--trust-old-servers`. `TestAServerThatProvesNothingGetsNoPassword`.
- **Any second router shared the first one's ports,** the default ones too. One for another directory would have told Postfix that accounts don't exist. 1.2.0 refused to start, and so does this now, unless the cache is the same.
- **A POP3 `QUIT` with an argument after twelve spaces** stopped the relay, though the server refused it.
- **`TestANewcomerDestroysAHostAndWatchesTheFleetHeal` had to fail in half of its runs,** whatever the load. It put a base64 token in a link unescaped, and 49% of those have a `+`. The printed link was right.
  The one failure that was seen left no log, but showed a locked console, as this would. It has since passed five times of five.

## Run, and found right
- Fifteen odd scripts get the same bytes from a router as from a server: commands behind STARTTLS, literals, long lines, cancelled logins.
- `--proxy-from`, with TLS and POP3's receipts. A client's own PROXY line or `ID` changes nothing for `allow_nets`.
- A real Postfix with the shipped line for quotas. A start with no home folder. A restart from the default cache with etcd away.
- Sessions leave a side whose disk hangs. The side is a mock: no disk could be hung where this was run.

The changed checks are as strict as before: the ManageSieve impostor's constructor, two `listen` tests' new argument, and `STATE_DIRECTORY` in helpers.

## Left as it is
- While etcd is away, an unknown name is put off and a wrong password refused, which tells them apart. A server does the same, as only the directory can say that a name doesn't exist.
- A router with the default cache refuses a directory that has been replaced, where one of 1.2.0 with no `--cache` followed it after a restart. That is safer, 1.2.0's manual always gave `--cache`, and the log now names the folder.
- Each `account add` reads the hints of all domains, where one would do. That was not timed.
- Not tried: clients' records under load and faults, beyond the existing tests.
