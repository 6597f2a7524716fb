# SD4: a deletion that is read from a stand-in can leave the message in INBOX

**Open.**

- **You see:** A deleted message is back, in INBOX. Nothing is lost.
- **When:** Both sides move one message while apart, and a short link brings the later move across. That side then deletes the message, and loses its disk. Its stand-in is read after the rebuild.
- **What to do:** Delete it again.
- **Found by:** the simulator's seed 8200052275.
- **Cause:** `overruledBy` rescues a message whose move has lost to a lodged one that ends in a deletion. It takes the folder from `Overruled` or from the log. But the winning move had come over a link, which notes nothing, and the log had no line for it: our move had been within one folder. So it guessed INBOX, and did not see that our move had ended in the very folder of the deletion.
- **Tried:** No cure was built. With no folder known it could rescue nothing, as a link would. But that turns a wrong guess from a spare copy into lost mail. The sound cure is probably to note `Overruled` in every merge.
- **Test:** `TestAMoveThatWasOverruledOverALinkRescuesNothing`, which is expected to fail.
