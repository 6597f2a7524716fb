# DW3: A spoilt folder name marked new mail in INBOX as read

**Fixed.**

- **Found by:** an independent test of DC5's fix, which had caused it.
- **Showed:** `fileinto :copy :flags "\\Seen" "Archive/${1}"` left mail with the tag `CI/` in INBOX, as read.
- **Cause:** the copy went to INBOX with the flags that were meant for the archive.
- **Fix:** such a copy has no flags, and replaces none that INBOX gets anyway. Our first form left it out after a `keep`, which a later script can cancel.
- **Cost:** none.
- **Test:** `TestACopyWhoseNameIsSpoiltGivesTheInboxNoFlags`.
