# RA3: a repair moves restored mail out of a folder that its user has shared on purpose

**Fixed.** Found by an independent reading of the fixes of FF5 and RX2. No release had it.

- **Showed:** mail is restored with `--alone`, the sides meet, and its user later shares the folder. Once a side told every fact again, as a repair does, the mail went to `NAME (recovered)`.
  Since RX2's fix it went on from there too, to `NAME (recovered) (recovered)`.
- **Cause:** the message keeps its list of readers for good, and every line that creates it was held against that.
- **Fix:** only a message that is new to the side is.
- **Left:** a grant that crosses such a retelling still moves the mail. That hides it from a guest, and loses nothing.
- **Test:** `TestRetellingShieldsNoMailThatWasSharedOnPurpose`.
