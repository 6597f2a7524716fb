# L11: a new UIDVALIDITY at the source doubled a folder that was in use here

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** `Work holds ["1" "1 \Seen" "2" "2" "3" "3"]`.
- **Cause:** the earlier import's mail was taken for our own, and all the source's for new.
- **Fix:** messages are matched by their bytes, also those that were moved here. If the rest might have been deleted here, or replacing an unused folder would lose mail, the folder fails and asks for `--replace`.
- **Cost:** such a folder is read up to twice. One that was deleted and made again at the source between two runs now needs `--replace`.
- **Test:** the tests marked `Bug L11` (test/clients).
- **Attack:** new mail was left out of its folder, with exit 0, if another folder here had the same bytes. Now such a copy counts only if some imported mail may have left the folder. Such a copy also stood in for mail that was deleted here, which then came back unasked. It now counts only if it was moved there. `TestACopyIn...`.
  So did mail that both servers had taken for the folder itself. Under a UID of ours, only what was imported now counts. See also [J16](J16-a-source-that-came-back-doubled-mail.md).
