# M1: a clock that was behind made autoexpunge destroy fresh mail

**Fixed.**

- **Showed:** mail that was moved to Trash an hour ago, by a side 40 days behind, went at the next pass.
- **Cause:** the save date is read off one clock and trusted for good.
- **Fix:** each side keeps the spans of readings that its peer's clock never vouched for (`core/clock`), and they tell each other on every link. Mail or a rename with such a date counts from when the clocks next agreed. That also covers a clock that stood still, which a floor on the date would not. It rests on two clocks: if both are wrong alike for a whole run, and neither has gone back, no server can know.
- **Cost:** a small record in the store, and a call on the link each minute. After a wrong clock or damaged metadata mail stays for up to one more age. Nothing is expunged beside a peer of an earlier release. SAVEDATE still shows the wrong clock's date.
- **Test:** `TestBugM1...` (node), and `core/clock`.
