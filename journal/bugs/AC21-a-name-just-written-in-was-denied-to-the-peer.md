# AC21: a side told its peer that a name with a `+`, just written into its file, was nobody's

**Fixed.** Rank 2.

- **Found by:** `TestASideThatHasJustStartedAsksItsPeerBeforeItTakesADetail`, which failed in one run of 60 on a busy machine.
- **Showed:** side b started, asked a about `first+last@`, and filed its mail for `first@`. The line had been in a's file for under 250 ms.
- **Cause:** a whole round reads the file first. The quick question about one name went by the last reading, and sometimes overtook the round.
- **Fix:** before it denies a name with a `+`, a side looks at its file.
- **Cost:** one `stat` for each such question, which is asked only until a link's first round has ended.
- **Test:** `TestAPeerIsToldOfANameWithAPlusThatHasOnlyJustBeenWrittenIn`.
