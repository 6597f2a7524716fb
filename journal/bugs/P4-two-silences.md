# P4: two silences cost a command 3.5 to 3.9 s

**Fixed.** It is [R8](R8-two-silences.md). Its test is `TestTwoSilencesCostNoCommandMoreThanThreeSeconds`.

- **Found by:** the review of 101206c.
