# RQ2: after mail has made a folder, its user's next look waits out the lease

**Fixed.**

- **Found by:** an independent check of clients' records against the promises.
- **Showed:** with the peer frozen, `fileinto :create` made a folder. The user's NOOP in INBOX waited 1.5 s. It takes 0.01 s now.
- **Cause:** any call waited for the lease while the peer lacked a line about a name, a script or a right.
- **Fix:** a line that a delivery or a look has made holds up nobody, as the delivery has had its answer. Nor does any such line hold up a look at the mail of its owner's selected folder (protocol/sight.go).
- **Left:** a change that is the first command after that mail still waits, as it records the new folder's UIDVALIDITY. So does a SELECT or a STORE beside another session's unanswered change of folders.
- **Test:** `TestALookWaitsOnlyForAnUnansweredChangeOfTheTreeThatItMayShow`.
