# PR4: `s3:BUCKET/FOLDER` became a local folder

**Fixed.**

- **Found by:** an independent test of the off-site copy.
- **Showed:** status said `1s behind`, and the bucket stayed empty.
- **Cause:** anything without `://` was a folder.
- **Fix:** both kinds of backup refuse a target whose first part has a colon.
- **Cost:** such a folder must be written `./NAME`. It can still be read without.
- **Test:** `TestAMistypedTargetIsRefused`.
