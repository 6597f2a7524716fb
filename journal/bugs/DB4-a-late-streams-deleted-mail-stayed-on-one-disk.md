# DB4: deleted mail from a stand-in stayed on one disk, and status said OK

**Fixed.**

- **Found by:** an independent test of the quicker catch-up, on real processes, before any release had it.
- **Showed:** side a's disk was lost after the records of its deleted mail had crossed, and before the bodies had. The new disk was rebuilt before b had read the stand-in. Side a alone then brought back 12 of 60 messages.
- **Cause:** the new disk had copied b's records with no bodies. The stream then brought the bodies to b, but as it added no record, b didn't have its peer look again. Under a hold, the new disk had not even listed them as lost.
- **Fix:** the peer looks again whenever a stream has deleted mail that is in the bin, new there or not. A doubted stream counts a record that lacks its body as news. A held record that is copied with no body is listed as lost, and so is asked for again.
- **Test:** `TestDeletedMailFromALateStreamGetsToBothDisks`.
