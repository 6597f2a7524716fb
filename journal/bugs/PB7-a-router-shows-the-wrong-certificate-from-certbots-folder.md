# PB7: a router shows the wrong certificate from certbot's folder

**Fixed.**

- **Found by:** an independent test of other projects' bug reports against this one.
- **Showed:** a client that asked for a certificate's second name got the router's default one.
- **Cause:** `SetNamesIn` went by the folders' names, which for certbot are only labels.
- **Fix:** each certificate also serves the names that it has. Of several, one that is valid now and has the name comes first.
- **Test:** `TestACertificateInCertbotsFolderServesAllOfItsNames`.
