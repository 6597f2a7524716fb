# P4: two silences cost a command 3.5 to 3.9 s

**Open.** It is [R8](R8-two-silences.md), which has the argument that no cure keeps the other promises. `TestTwoSilencesCostNoCommandMoreThanThreeSeconds` is expected to fail.

- **Found by:** the review of 101206c.
