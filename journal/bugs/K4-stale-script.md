# K4: a side that was behind discarded mail by a script that the user had replaced

**Partly fixed.** What is left has rank 1.

- **You see:** Mail goes to an address that the user has taken out of their script, and is in no folder.
- **When:** The sides are apart, the script was changed on one, and the mail comes to the other.
- **What to do:** Change the script on both sides. The manual says that such mail is kept for `undelete`.
- **Found by:** the review of 101206c.
- **Showed:** with `discard;` taken out on a, a delivery to b got 250 and was nowhere, while b caught up, lagged, or was a restored backup.
- **Cause:** a delivery ran whatever script its side had, and waited only for a rebuild, for a second.
- **Fix:** the filter says what is at stake. If the account's scripts lead to a discard, a rejection or a redirect, the side learns the peer's changes, or answers 451. It runs the scripts again if they, or any answer that they got, have changed.
  That includes an operator's `after` script that leaves no copy, also for an account whose first script is still on the peer. It leaves out the operator's own `redirect :copy`.
  A vacation reply waits for an eighth of a lease. After that the mail is filed, and the reply carries the scripts' digest, which its sender checks.
  A folder that a script creates could likewise inherit rights that the peer had revoked. That waits as long, and then makes the folder private.
- **Cost:** such mail waits up to 1.5 leases on a side that is behind, and is deferred on an old disk with no peer. A reply is dropped if any of the account's scripts changed before the check, even if the new one would have replied; the sender's next mail is then answered. Two new fields in a post.
- **Test:** the tests marked `Bug K4`, the guard `TestAScriptThatOnlyFilesMailDefersNone`, and stale_script_test.go (`stories`).
- **Again:** an independent test of the known limits lost mail in the same way on a side that was alone. Such a side now keeps as deleted mail whatever the scripts leave in no folder, and defers a rejection until the peer is back or declared gone. It defers both if no deleted mail is kept. Like any mail that comes and goes in one outage, it is kept on that disk only. That costs disk space, and a longer queue at the MTA. The tests are in lone_script_test.go (`stories/mail`).
- **Left:** a sound side that serves alone files and forwards by the scripts that it has, and a side that is behind files mail without a redirect that was just added.
- **Attack:** a retry was rejected with 550 though the side had just learnt that its peer had taken the mail. The check now looks for that too. Aliases, includes and a script that fails were read; nothing was found.
- **Still open:** a side that is alone forwards by a script that its user has replaced, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by the manual and the journal: a side that is alone goes by the scripts that it has, and can't hear of the change. A lead: hold its redirects until the sides meet, or for a bounded time. If a partition must delay no forward, that is the proof of a limit, and belongs on this page. Its script in test/known is expected to fail.
