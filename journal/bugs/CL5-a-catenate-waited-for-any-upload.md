# CL5: a tiny CATENATE waited 30 s for any other upload of its account

**Fixed.**

- **Found by:** an independent test of IMAP.
- **Showed:** it got `NO [LIMIT]`, and a plain APPEND waited 29 s behind it.
- **Cause:** its size is not known at first, so it claimed that of the largest message.
- **Fix:** it raises its claim with each part.
- **Cost:** one that has to wait for a later part holds no claim meanwhile, for up to 30 s, though its earlier parts are on disk.
- **Test:** `TestACatenateClaimsOnlyWhatItsPartsTake`.
