# J16: a source that came back to its old mail doubled what had been moved here

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** a folder was imported, and renamed or thinned out here. The source showed another folder under that name, and then the first mail again. What had been moved came twice, and what had been deleted here came back unasked.
  So did one moved message, under `--replace`, if the source had deleted it and was then put back. And so did one after a single new UIDVALIDITY, with exit 0, if the folder had kept as many that the source had deleted.
- **Cause:** mail in other folders counted only if some was missing that the last run had counted. That count knew nothing of earlier UIDVALIDITYs, or of mail that the source had deleted.
- **Fix:** a folder that was in use when its UIDVALIDITY changed stays so, and its count proves nothing from then on. And mail whose identity shows that it was imported to the folder counts, wherever it is.
- **Cost:** a field in `Arrival`. If such a folder's UIDVALIDITY changes again, new mail needs `--replace`, and isn't added if another folder has been given the same bytes here.
- **Test:** the tests marked `Bug J16` (test/clients).
- **Attack:** see [the random runs](../checks/attack-commands.md#those-fixes-attacked). Old bytes under a UID above all that a run has seen are taken for a new copy, as they must be.
