# K112: a machine that is replaced between two imports renumbers the later mail

**A limit.** It is one of D33's own, and no default avoids it without breaking another promise after plainer use.

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** an import ran without `--more`, and a machine was replaced. The source's next message, UID 2, had UID 33,619,970 here. Nothing is lost or doubled: a client fetches that mail again, and the import says so.
- **Proof:** a run has ended, and side a hears no more of b. It can't tell these two histories apart:
  1. b has died, and the operator will import again.
  2. That run was the last. The sides are apart, b takes the account's first delivery, and its user reads it there. Then b dies, and the operator imports a straggler from the source.

  In the second, b must serve (B9) under the same UIDVALIDITY (D8), so it shows a UIDNEXT above the source's. If a then gives the straggler the source's UID, it appears below that, and the client never fetches it (B6). So a can't in the first history either.
- **The ways out:** b refuses in the second history, or takes a new UIDVALIDITY, or the operator says that the run is not the last. `--more` is the third, and makes b refuse.
- **The lead, and why it was not taken:** to treat each run as `--more` until the account has mail or a login of its own. An account that has been quiet since the switch has neither. So in the first ordinary outage, such as a failover drill, its user would be shut out as soon as mail came, until `declare-gone`. That takes one fault and a correct operator. This takes a lost machine and a step of the runbook that was left out, and costs a download. [The other options](../importing-accounts.md#how-the-mark-ends) were weighed before.
