# E5: a folder kept one delivery twice if the sides had been apart for over the retry window

**Fixed.**

- **Found by:** reading.
- **Showed:** by reading [K5](K5-copies-by-rank.md)'s rule, and then in a test. Both sides took a delivery, in twins or with a script on one side only, and met over a week later.
- **Cause:** the rule asked whether each copy was still within the retry window, and not whether they had come within one of each other.
- **Fix:** two live copies are also one delivery if each side filed one, this side's has yet to be agreed on, and their dates are less than a window apart. So a wrong clock on a linked pair drops no repeat.
  A side that gets such a drop, and has deleted the other copy, rescues the double as in [E3](E3-drop-of-the-last-copy.md).
- **Cost:** two more reads for each old delivery that crosses while this side has changes of its own. After so long, deleting one copy while apart doesn't take the other: it shows as new mail.
- **Test:** the tests marked `Bug E5` (`merge`).
- **Attack:** it held in those random histories of [E3](E3-drop-of-the-last-copy.md), in which each side ages by itself and the logs cross in pieces. None ended with two copies unless a client had moved or renamed something.
