# K4: a side that was behind discarded mail by a script that the user had replaced

**A limit.** It is fixed for a side that is behind. One that is alone forwards by the scripts that it has.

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
- **Proof of what is left:** a side that is alone sees the same whether its peer is dead, or is cut off and has taken a new script. If it held redirects in the second case it would in the first, and so forward nothing for the whole of any outage. The brief lets only convergence wait (B9). A bounded hold only moves the same choice to its end. So it forwards, and keeps the mail for `undelete`. [A trial of the known faults](../checks/known-faults-tried.md) has shown it on real processes.
