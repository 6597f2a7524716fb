# B80: long quoted strings kept the server busy after their senders had gone

**Fixed.**

- **Found by:** `twinlab bench bully --attacks lurk --calm 2s --duration 5s`, on a busy machine.
- **Showed:** a second after 9,999 strangers had hung up, 2.0, 1.6 and 1.8 cores were still at work, where 0.5 is allowed. 50b7ed17 left 1.7.
- **Cause:** the server was still working through the 290 MB of quoted strings that they had sent, on the strangers' share of the cores.
  It compared each byte with a quote and a backslash as if they were words, in either case. That was 43% of a profile taken as they left.
- **Fix:** the bytes up to the next special one are taken together. A string of 1,000 takes 2.5 µs where it took 19, and the same attack left 0.10 and 0.04 cores at work.
- **Not done:** what a client sent before it hung up is still parsed, as one that has only stopped sending may be waiting for its answers.
- **Test:** `TestALongQuotedStringIsReadInOnePiece`. Once, the old and the new code were given all 2.4 million strings of up to seven bytes from eight telling ones, and agreed on the text, the error and the rest of the line.
