# Charsets

**Problem.** In the review of 50b7ed17, SEARCH and Sieve missed words that Dovecot finds: in `cp932`, in ISO-2022-JP-2, with a wave dash in ISO-2022-JP, and in decomposed Hangul.

| option | |
| --- | --- |
| iconv, as in Dovecot | glibc loads its charsets at run time, and the release is a static binary. |
| enmime's table of labels | It has `cp932`, but is internal to that module, and has no ISO-2022-JP-2. |
| go-message's, as before | It is x/text's two tables. For ISO-2022-KR and -CN it gives the WHATWG's "replacement" decoder, which drops the text. |
| x/text's tables (IANA's, then the WHATWG's), asked again with other spellings | Chosen. `cp932` is found as `ms932`, and `EUC_KR` as `euc-kr`. Five names needed a row of ours. |

**ISO-2022.** x/text has only the Japanese sets. Each of the others is the upper half of an EUC charset that it has, so a decoder of about 100 lines switches between those, with no table of characters.

**The wave dash.** x/text maps six JIS characters as Windows does. Under JIS labels they now come out as in iconv, so that imported Sieve rules still match. That alone would have broken
searches from Windows, so a search takes the two forms for the same.

**Hangul** is decomposed by a rule, so it was in no table that we looked in.

Stored summaries hold decoded text. The three such kinds have new numbers, and are made again when a client next needs them. The old ones go with their bodies.

**UTF-7** is in no library of ours, and Exchange writes its reports in it, so it has a decoder of 70 lines. **ISO-8859-1** is read as Windows-1252, as the WHATWG has it: mailers give that label to text with a euro sign.

**Left.** CNS 11643, and what JIS X 0213 adds.

**Test.** `TestCharsetsAreReadAsIconvWritesThem` has iconv write the text.
