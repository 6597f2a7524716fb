# LR1: mail that both sides had restored could come into a folder that one of them had shared

**Fixed.** Found by an independent reading of RA3's fix, which had caused it. No release had it.

- **Showed:** while apart, b shared a folder, and restored a message to a private one. a restored it to the first. When a's line crossed, b had it in the shared folder, until a had heard of the grant and moved it.
- **Cause:** both restores have one identity, so the message was not new to b, and b didn't hold it against its readers.
- **Fix:** a side does that whenever such a line puts the message in a folder that it was not in.
- **Test:** `TestARestoreThatBothSidesMadeNeverMeetsAnUnknownGuest`.
