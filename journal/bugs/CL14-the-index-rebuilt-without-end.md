# CL14: one message kept the search index rebuilding for good

**Fixed.**

- **Found by:** an independent test of searches.
- **Showed:** after 7 MB of random words whose last part failed to decode, an idle side used a whole core and wrote 12 MB a second. Later mail was never indexed.
- **Cause:** the failed body's words filled the builder, but it stayed unlisted. The pass called itself unfinished, and the next began with the same body.
- **Fix:** [CL2](CL2-a-short-utf-32-body.md) takes that trigger away. For any other, a body that matches its hash and then fails midway is listed as opaque, like one with too many words. So a full builder always means progress.
- **Cost:** every search opens such a body, even if its failure has passed.
- **Test:** `TestABodyThatFailsMidwayIsListedAndNeverRuledOut`.
