# FB6: a filter that dies on every call for a moment loses them all

**Fixed.** Rank 3. Found by an independent test of 1506d6f0, the fix of LM5.

**Promise.** D35: the Junk hook hears each move at least once. In 1.1.0 a call that got no answer waited. The fix added this case to daily.md's list of drops.

**How it shows.** For 10 s the filter hangs up on every POST, as one whose database is down may. It still answers HEAD, with 405. A user moves five messages to Junk. The filter never hears of any.
Each is given up after five tries in 1.5 s, with a warning. If HEAD gets no answer either, all five arrive.

**Cause.** `post` in internal/ops/junk/junk.go takes almost any answer to HEAD for proof that the message is at fault.

**1.1.0** passes, so this is a regression.

**Fix.** Such a call is put aside, and the others go ahead, except those about the same message. Its failure counts only if a call to the same URL has been answered since its last.

**Cost.** A message that the filter does die on is tried each minute until five other calls have shown that. A restart meanwhile repeats the other calls of its command, under their keys.

**Test.** `TestTheJunkHookOutlastsAFilterThatDiesOnEveryMessage`.
