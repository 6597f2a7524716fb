# M1: a clock that was behind made autoexpunge destroy fresh mail

**Partly fixed.**

- **Showed:** mail that was moved to Trash an hour ago, by a side 40 days behind, went at the next pass.
- **Cause:** the save date is read off one clock and trusted for good.
- **Fix:** each side keeps the spans of readings that its peer's clock never vouched for (`core/clock`), and they tell each other on every link. Mail or a rename with such a date counts from when the clocks next agreed. That also covers a clock that stood still, which a floor on the date would not. It rests on two clocks: if both are wrong alike for a whole run, and neither has gone back, no server can know.
- **Cost:** a small record in the store, and a call on the link each minute. After a wrong clock or damaged metadata mail stays for up to one more age. Nothing is expunged beside a peer of an earlier release. SAVEDATE still shows the wrong clock's date.
- **Test:** `TestBugM1...` (node), and `core/clock`.
- **Attack:** two ways still destroyed fresh mail, and are fixed. A clock that stood still in a running process, as on a paused machine, was doubted only from when that was noticed, and now from when the two last agreed.
  A replaced machine handed over mail without its clock's record, which now goes with each batch. Real processes whose clocks were stepped by 40 days (one or both, either way) expunged nothing early, and the rest within 5 s of its time.
- **Left:** two clocks that are ahead alike from their servers' start. The servers see just what they would after a long outage, when that mail is due; the test is expected to fail.
  The same holds for one that stood still while it was apart, and was restarted before anything noticed.
