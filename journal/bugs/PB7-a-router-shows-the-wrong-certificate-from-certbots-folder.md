# PB7: a router shows the wrong certificate from certbot's folder

**Open.** Rank 3. No fix has been tried.

- **You see:** A client gets a router's default certificate, and refuses it.
- **When:** Its own is in `--certs`, in a folder that has another of its names.
- **What to do:** Link that folder under each name.
- **Found by:** an independent test of other projects' bug reports against this one.
- **Cause:** `SetNamesIn` (frontend/listen/tls.go) goes by the folders' names. Certbot's are only labels.
- **A lead:** go by the names in the certificates, and prefer one that is valid now.
- **Test:** its script in test/known, which is expected to fail.
