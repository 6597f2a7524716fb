# RB8: status, `loss` and `verify` say OK of a loss that the witness has counted

**Open.** Rank 3. Found by an independent test of status, the alerts and the runbook, at bb528ba6.

- **Promise:** D30: known loss stays critical until it is repaired or acknowledged. The loss itself is within the limit of one disk.
- **How it shows:** Side b takes 20 messages while apart, and gets an empty disk. Its log has one error, with `messages=20`. After the rebuild `status`, `loss` and `verify` exit with 0.
  replace-a-disk.md has the operator follow only status and `verify`. So the old disk may be thrown away, or the off-site copy left unused, while either could bring the mail back.
- **Cause:** `Store.warnOfUnsent` (storage/store/open.go) only logs. S3 added that line.
- **1.1.0:** has it too.
- **Weighed, and not built:** a gap, as beside volumes ([RB1](RB1-a-new-metadata-disk-destroys-the-bodies-that-the-old-one-needs.md)). It is one condition less in `Store.start`.
  But here it would keep no mail: the old disk has its own bodies, and hands them over at any later time. And every disk that is lost in an outage would leave both sides critical, and freeing no space, until an operator acts.
  In 1.1.0 that rebuild ends by itself. It needs a notice that is no gap.
- **Meanwhile:** the runbook's last step has the operator look for that line in the log before the old disk goes.
