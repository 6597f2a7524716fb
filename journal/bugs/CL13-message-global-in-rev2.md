# CL13: in IMAP4rev2 a `message/global` part had a structure outside the grammar, and empty sections

**Fixed.**

- **Found by:** an independent test of IMAP clients.
- **Showed:** such a part had no envelope, and `BODY[2.TEXT]` was empty.
- **Cause:** the parser opened only `message/rfc822`, which is right for IMAP4rev1.
- **Fix:** FETCH and CATENATE go by the session's revision. Stored structures stay IMAP4rev1's: a session of IMAP4rev2 neither uses nor leaves one with such a part.
  One in base64 or quoted-printable has no sections to point at, so IMAP4rev2 shows it as `application/octet-stream`.
- **Cost:** such a message is read for each of that session's listings.
- **Test:** `TestOnlyRev2OpensAGlobalMessage`.
