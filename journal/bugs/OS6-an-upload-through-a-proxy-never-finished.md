# OS6: an upload through a buffering proxy never finished, with no warning

**Fixed.** Rank 3. Found by a review of 43dbbf6a.

- **Showed:** with nginx before a line of 1.2 Mbit/s, each pack was given up after 60 s and sent again. The bucket got no mail, and the follower's log said nothing.
- **Cause:** minio-go's transport waits a minute for an answer, whatever our own watch allows, and then retries silently.
- **Fix:** only the watch times a request. The follower warns of any upload that has taken two minutes.
- **Test:** `TestAnUploadThatAProxyHoldsForMinutesIsSentOnce`.
