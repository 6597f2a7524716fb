# import: while both servers take mail, one UID names two messages

**Open.** It is among the limits in migrate.md. The first fix below was [built, and not kept](#the-attempt). The others were weighed by reading.

- **Found by:** a check of the documented limits.
- **Shows:** after a run, the old server and the pair each take a message for one folder. Both give it the next UID, under the same UIDVALIDITY. The next run gives both new ones.
- **Cause:** an import keeps the source's UIDVALIDITY and UIDNEXT, and the two servers don't talk between runs.

| case | the fix that was weighed | why not |
| --- | --- | --- |
| One UID for two messages. | Our first UID in an imported folder skips far beyond the source's. | It changes how both sides number mail, so it needs the simulator, and a rule beside 1.1.0. A client that then goes back to the source would miss its mail, in place of seeing a wrong message. |
| The UIDVALIDITY can go down. | Refuse a lower one. | Every account has an INBOX under the pair's first UIDVALIDITY, and an older server's is nearly always lower. Hardly any import would keep its UIDs. |
| Mail that was deleted between two runs returns after a lost disk ([E7](E7-half-a-batch-imported-twice.md)). | Mark a user's deletion in its tombstone. | It needs a new field that 1.1.0 would drop, and tombstones that last until the next run, which nothing bounds. |
| A folder that the source gets back doubles what was restored from the saved copy. | Match by bytes. | Each such run would read the whole folder. The runbook says to delete it here first. |

That `--replace` could delete mail without saving it is fixed: see [L1](L1-source-behind.md).

## The attempt
In `publish`, a folder that had its imported UIDVALIDITY numbered our own mail from 65,536 above the last import's UIDNEXT. The script then held, and 1,000 seeds of the simulator passed.
Two cases of `TestImport` failed: mail that a later run brings got UID 65539, where it now gets 3. By reading, three things stand against it:
- A client that has seen such a UID, and goes back to the old server, asks for nothing below it. It then misses the next 65,536 messages there.
- A side with 1.1.0 doesn't skip.
- An old server that jumps, as a pair does after a lost disk, has no such bound.
