# J26: a machine that came back dismissed its peer's successor

**Partly fixed.**

- **Found by:** an outside tester of the fixes.
- **Showed:** a b that knew of a gap was away when a's machine was lost. A new a was restored from before the gap, and was resumed, or met a repaired b from before it.
  The first b came back, and told a that it was replaced. Side a stopped serving, and the two b's each served alone.
- **Cause:** any machine from before a gap, but the last one met, was taken for a predecessor, though it may be newer than the gap.
- **Fix:** each disk keeps the date of its last meeting or `resume`. A machine is spared if its date is the later, and it was resumed or knows our last peer as replaced. It is then rebuilt, and first hands over what only it has.
- **Still open:** if the gap was between two new machines, the successor has never heard of our last peer, and is still told. So is one whose date is not the later, by a wrong clock or because either disk last met a peer on an earlier release.
  It hands over its mail, and needs `twinbox reinstate`.
- **Weighed:** the dates alone would spare it. But then one wrong clock, or two old machines that boot and meet each other, would keep an ordinary replaced machine in service.
- **Cost:** a new field, tag 5 of `Machines`, on the disk and in the hello. Where it is missing the rule is as before. A replaced machine is not told if its clock was ahead and it was resumed, or its predecessor is back in service.
- **Test:** `TestBugJ26...` (`protocol`). One is expected to fail.
- **Attack:** another tester found that this spared a machine which the pair knew as replaced, if it had since been restored and resumed. Such a machine is told again.
