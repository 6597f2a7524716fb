# M1: a clock that was behind made autoexpunge destroy fresh mail

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** mail that was moved to Trash an hour ago, by a side 40 days behind, went at the next pass.
- **Cause:** the save date is read off one clock and trusted for good.
- **Fix:** each side keeps the spans of readings that its peer's clock never vouched for (`core/clock`), and they tell each other on every link. Mail or a rename with such a date counts from when the clocks next agreed.
  They also keep the spans that no running process saw pass, and those count towards no age. So nothing rests on two clocks being right, only on the rate of a running one, to within two minutes at each start.
- **Cost:** a small record in the store, and a call on the link each minute. After a wrong clock, damaged metadata or the upgrade, mail stays for up to one more age. An outage of both sides, and after crashes up to an hour more, is added to all ages.
  Mail that came while a side was down counts from its return. Nothing is expunged beside a peer of an earlier release. SAVEDATE still shows the wrong clock's date.
- **Test:** the tests marked `Bug M1` (node), and `core/clock`.
- **Attack:** four ways still destroyed fresh mail, and are fixed: a clock that stood still in a running process, as on a paused machine; such a machine that was restarted before anything noticed;
  a replaced machine that handed over mail without its clock's record; and two clocks that were ahead alike from their servers' start.
  Real processes whose clocks were stepped by 40 days (one or both, either way) expunged nothing early.
  A plain restart began the ages of up to an hour's mail again: a stop now saves the last agreement. Restarts, one side's outage and new disks put nothing off for earlier mail (`TestOrdinaryWork...`).
