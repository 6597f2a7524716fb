# Importing from servers that stray from the grammar

**Problem.** The review of 50b7ed17 rebuilt six public bug reports as small servers. Each left the account with no mail at all: UID after the body in a FETCH,
a `]` or a `ß` in a keyword, a space before a `)`, a folder's name that wasn't strict modified UTF-7, and a hang-up at one message.
Five had one cause: go-imap's client ends the connection at any answer that it can't parse, even one that we never read.

## Reading the answers
| option | |
| --- | --- |
| A filter in front of the library, which repairs answers | Not built. It must parse all that the library does, buffer bodies to reorder them, sit inside STARTTLS, and rewrite commands too, as the library encodes each name anew. |
| Patch the library | Not built. It is a fork to keep, and the next quirk is fatal again. |
| Our own client (`support/client`), with a lenient mode | Chosen. The import sends eight read-only commands. The lenient mode is under 100 lines, and the library leaves the binary. |

An answer that can't be made out is ignored. That is safe as nothing is concluded from silence: a folder needs its EXISTS, and fails unless each message up to that is described.
Only a LIST line fails the account, as a folder would go missing. Folders are opened by the very bytes that were listed. The lab's client stays strict, since it checks our own server.

**Cost.** A message is now held in memory while it is passed on: one for each account under way, of up to 1 GiB. That is what lets its UID come last.

## A message that the source can't read
| option | |
| --- | --- |
| Stop the folder there, and go on with the others | Built first. It needs no state, and a repaired message keeps its UID. |
| Leave it out, and remember nothing | Not built. In a folder that is in use here, a later run takes an old UID that we lack for mail that was deleted here, and exits with 0. |
| Leave it out, and remember its UID in the folder's `Arrival` | Chosen. Each run asks again, and fails until it has come or is gone. |

**The wrong guess.** The first option rested on the belief that Dovecot corrects a Maildir file's wrong size after it hangs up, so that a retry gets through.
Dovecot 2.3.19, given files shorter than their `S=` and `W=`, hung up at UID 1 on every try. One such file kept a whole inbox out.

A message is left out only if it also fails alone, and the source lists it before and after. So a bad connection leaves out nothing.
At each hundredth the source must hand over one of a sample of 20 others, or the folder stops: a source that can read nothing would have all its mail renumbered. A plain limit of 100 came first, and kept good mail out ([I31](bugs/I31-withheld-mail-stopped-its-folder.md)).
So did trying the whole folder again for each one: 100 of 1,000 took 12 s. Now the rest of the batch is read on, and the folder is tried again once for each batch.
A message that is counted but never listed has no UID to remember, so all UIDs between its neighbours are remembered, if two tries agree. One that is here already is not taken for deleted. One that comes late gets a new UID, as clients may have seen higher ones, and then so does the folder's later mail.
We also weighed stopping short of an unreadable *last* message, so that it could keep its UID. But if the operator switches anyway, new mail would get a UID that clients have cached for another.

## Scripts
Folders change their names, so scripts are rewritten: only the strings that name folders, found by the grammar, with all else byte for byte, so that a webmail's editor still reads its comments.
Translating at each delivery was the other option. It would leave the old names in the editor, and the source's separator in the account for good.
A variable's value is rewritten only if it goes into nothing but folders' names. Any script that makes names from variables is noted.

**Finding those that can't run.** A mark in the account would be wrong once `[sieve]` changed. So each side compiles the active scripts, with what they include: after an import, after a failed run,
and for all accounts at the start and when `sieve.global` loses a script ([not hourly](bugs/I33-idle-survey.md)), resting 20 times as long as it works. The list is only in memory.

**Tests.** test/clients/import_quirks_test.go, test/sieve/broken_test.go.
