# RB8: status, `loss` and `verify` say OK of a loss that the witness has counted

**Partly fixed.** Rank 3. Found by an independent test of status, the alerts and the runbook, at bb528ba6.

- **Promise:** D30: known loss stays critical until it is repaired or acknowledged. The loss itself is within the limit of one disk.
- **How it shows:** Side b takes 20 messages while apart, and gets an empty disk. Its log has one error, with `messages=20`. After the rebuild `status`, `loss` and `verify` exit with 0.
  replace-a-disk.md has the operator follow only status and `verify`. So the old disk may be thrown away, or the off-site copy left unused, while either could bring the mail back.
- **Cause:** the start only logged it. S3 added that line.
- **1.1.0:** has it too.
- **Fix:** the witness says whether the side was apart. If so, a start that finds that data folder gone keeps its count in the witness, through restarts and the rebuild (`store/missed.go`).
  `loss` names it on both sides and exits with 2, and status has a line and the field `on_lost_disk`, until that folder is back or the operator acknowledges it. It is no gap, so space is freed as usual.
- **Cost:** the count may be too high, as after a backup that has some of that mail. A disk that hands over from another machine, or one of several lost ones, still needs the acknowledgement.
- **Test:** `TestTheMailThatALostDiskTookAloneIsReportedUntilItIsBackOrGivenUp`. The first script, which took any one of the three commands, holds. It now asks for status.
- **Left:** status and `verify` still exit with 0. In 1.1.0 such a rebuild ends with status OK by itself, and the runbook and operators' scripts wait for that.
  A disk that is lost while linked still leaves only the line in the log. That count has mail which the peer had just stored, or lists by name as lost, so it would raise false alarms.
