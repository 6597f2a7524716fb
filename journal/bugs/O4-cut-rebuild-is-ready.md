# O4: A side whose rebuild was cut short refused IMAP, and was "ready"

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** The link failed with only bodies left to copy. The side refused those accounts, and HAProxy left all clients on it.
- **Cause:** Readiness and the metric asked whether it served any account, and not whether it served all.
- **Fix:** That is a hindrance, as in [O8](O8-hung-disk-is-ready.md): the side steps out if its peer says that it is better off. If the peer is silent, only the side with the younger disk steps out, so never both; and not if the peer's admin port refuses connections. The router and the metric follow.
- **Cost:** If the peer's whole machine is dead, which looks like a partition, the half-rebuilt side is not ready until `resume`, which the runbook asks for then anyway.
- **Test:** the tests marked `Bug O4` in cmd/twinbox; the guard Y7.
- **Attack:** a slow or full side with all the mail stepped out in favour of a half-rebuilt one that refuses accounts, and the router saw no difference. Lacking mail now counts as worse than either.
