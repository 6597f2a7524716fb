# SH7: a side that was catching up marked new mail `\Deleted` by a script that had been replaced

**Fixed.**

- **Found by:** an independent reading of the scripts' rules, shown on real processes.
- **Showed:** the user had removed a rule with `addflag "\\Deleted"` while side b was down. In its catch-up b took a message and marked it, and the client's CLOSE deleted it.
- **Cause:** a filing with a copy in INBOX counted as harmless, whatever its flags.
- **Fix:** such a mark counts as a discard does: the side first learns what its peer has acknowledged, or gives 451. A side that is alone sets it only if deleted mail is kept.
  To drop the flag instead would defer nothing, but would break a rule that still stands.
- **Test:** `TestAScriptThatWasReplacedMarksNoMailDeleted` and `TestALoneSideMarksOnlyMailThatAnExpungeWouldKeep`.
