# J30: the Junk hook and the mail log missed a move between accounts that a worker had filed

**Fixed.**

- **Found by:** [J6](J6-junk-hook-between-accounts.md)'s test, which failed once on a loaded machine, and passed 40 times on a quiet one.
- **Showed:** the filter heard of the third move where the second was due. That looked like a wrong order, but the second was never reported.
- **Cause:** a MOVE to another account takes the mail out of its folder, waits for the peer, and then files it. Each side's worker files whatever it finds on its way, and tells nobody. If it came first, the command found nothing to do, and reported nothing.
- **Wrong guesses:** that the hook's folder was listed while a file was being added; and that many moves in a row would show it. 600 moves on loopback lost none. With 120 ms on the link it showed at the second move.
- **Fix:** the command reports the arrival whoever has filed it.
- **Cost:** none.
- **Test:** `TestTheJunkHookHearsOfEachMoveWhoeverFilesIt` (test/clients).
