# J14: after a lost disk, imports took every folder for one that is in use

**Fixed.** Between two runs, keeping the UIDs takes `--more`.

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** an account was imported, and a machine was replaced. Later runs left out the source's deletions and flag changes in every folder, with a note and exit 0. Nothing was lost.
- **Cause:** a folder counts as unused while its modseq is where the import left it, and the jump after a lost disk moves that.
- **Fix:** whole jumps, and a restamping, don't count as changes. The source's new mail can't keep its UIDs, as the lost disk may have shown those, so the import numbers it itself.
  Later runs pair it with its originals, by its identity or else by its bytes. What has none left is [saved](J15-an-import-destroyed-single-messages.md), and then deleted.
  Modseqs could not tell two restampings, or a promotion, from a user's change. So an import also records a sum of the folder's messages and flags, whatever their numbers, and after a jump that decides.
  The server goes by it only if the command has too, as that saves what is to be deleted.
- **Cost:** three fields in an import's request, and tag 30 in a name's arrival. The first run after a lost disk reads each folder's entries, and writes a record for it.
  A folder that an earlier build imported has no sum until a run next has something to do there.
- **Test:** the tests marked `Bug J14` (test/clients, `merge`).
- **Attack:** a second lost disk put a folder in use, if no run had had anything to do there since the first.
  And `test/check -operator -lease 1s -seed 1022 -faults empty-disk,old-disk,new-machine,restored,kill` left the account with ever more messages than its source. None was doubled: all were in one folder, and the source had deleted them.
  The peer's disk had been lost while a batch of that folder was crossing. Home promoted the batch, and that passed for a change. No note said so, as the notes counted only mail with the source's UIDs.
  Both are fixed. With the sum, that command found nothing but UIDs to differ from the source.
- **The UIDs:** a machine that is lost with its witness may have served alone, and shown the source's next UID for mail of its own (`TestAnImportReusesNoUIDThatALostMachineHasShown`), or it may have been idle.
  What is left of the pair is the same in each case. So [an account that is being imported](../importing-accounts.md) is now shown by no side alone, and is spared the jump (`imports.txt`, `TestTheSourcesNewMailKeepsItsUID...`).
- **Half a batch:** if home's disk was lost when part of a batch had crossed, the folder matched neither sum, and counted as in use. A batch of up to 65,536 changes now crosses in one message.
- **Home's peer lost in a batch:** that batch and all later mail got our UIDs, even with `--more`. Home withdrew the UID of each message whose body the peer had not confirmed, as the peer might have shown it gone. Numbering those again ended the import's mark, and the jump was made up for.
  But a marked account is shown by no side alone, so those UIDs now stay (`TestAnImportKeepsItsUIDsThoughHomesPeerIsLostInTheFirstBatch`). The simulator settles after each batch, so it doesn't judge this case.
  A wrong guess: that the round which agrees on the mark queued behind the batch. Waiting for it changed nothing, and was taken out. A peer that is lost before that round still makes the UIDs jump.
- **Limit:** the batch that is under way when home's disk is lost may still get our UIDs, and so may all that follows it. If a folder's first batch has crossed and its view has not, the folder gets a UIDVALIDITY of ours.
