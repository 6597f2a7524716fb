# AT1: a snapshot with its memory lost APPENDs, and revived deleted mail

**Fixed.** Its mail is kept. Its deletions and flags may be dropped, as those of any machine that is admitted.

- **Found by:** an attack on the first cure for DR2.
- **Showed:** an APPEND was lost even after `admit`, and a delivery if the server was restarted first. A second run with more syncs than the first passed for the present disk.
- **Cause:** both runs gave one identity to different messages, and only a run that was behind counted as old.
- **Fix:** a record proves that a message has been here only if it has the same bytes too; see [DR2](DR2-a-snapshot-with-its-memory.md). A disk keeps its `Silences`, the stretches of positions that it has never sent, and has run twice if its peer knows of one.
- **First fix:** only the process remembered how far it had told. A snapshot that outran its first run and was then restarted lost its mail with status OK, in QEMU. A hello that got no link wiped that memory too.
- **Cost:** a few bytes in each sync.
- **Left,** by reading: a second run that is restarted within one sync of where the first was last heard has the same positions as an honest one. That is [SD7](SD7-a-second-run-that-stops-where-the-first-was-last-heard.md).
- **Tests:** those of DR2, and the mutations "noticing a run that outruns its first" and "a silence outlasting a restart".
