# SD4: a deletion that was read from a stand-in could leave the message in INBOX

**Fixed.**

- **Found by:** the simulator's seed 8200052275.
- **Showed:** Both sides move one message while apart, and a short link brings the later move across. That side then deletes the message, and loses its disk. Its stand-in is read after the rebuild, and the message is back, in INBOX.
- **Cause:** `overruledBy` rescues a message whose move has lost to one that ends in a deletion. It took the folder from `Overruled` or from the log. But the winning move had come over a link, which noted nothing, and the log had no line for it: our move had been within one folder. So it guessed INBOX, and did not see that our move had ended in the very folder of the deletion.
- **The same guess lost mail:** if the deletion was in INBOX, the guess matched it, and the message that we had moved elsewhere was not rescued.
- **Fix:** every merge notes `Overruled`, whatever brings the winning move. The log serves only for records that 1.2.0 wrote.
- **Not chosen:** to rescue nothing when no folder is known. That turns a spare copy into lost mail.
- **Test:** `TestALodgedDeletionKnowsWhereAMoveThatALinkOverruledHadGone`, and the seed in `TestAMoveThatWasOverruledOverALinkRescuesNothing`.
