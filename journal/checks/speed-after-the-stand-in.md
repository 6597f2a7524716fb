# The catch-up, after the stand-in and small jumps

Those changed each step, the link's pacing and the packages, so the catch-up was timed against 43dbbf6a: three runs in turn on 32 reserved cores, with every answer checked. It is as fast, and as slow, as before.
Each command is `twinlab bench catchup --mean 2048 --round-trip 20ms`, and the figures are seconds.

| | | 43dbbf6a | d9be84fc; the day, c382a87f |
| --- | --- | --- | --- |
| `--shape day --mailboxes 5000 --sessions 1000 --commands 500 --depth 10` | current | 2.00, 1.70, 1.77 | 1.86, 1.74, 1.75 |
| | safe | 43.0, 42.2, 42.6 | 42.6, 42.7, 42.4 |
| `--shape wide` | current | 1.75, 1.71, 1.57 | 1.58, 1.47, 1.68 |
| | safe | 11.7, 11.9, 11.2 | 11.1, 11.1, 11.8 |
| `--shape deep` | safe | 1.18, 1.10, 1.27 | 1.15, 1.19, 1.17 |
| `--shape deep --messages 4000 --mailboxes 10 --link-mbit 10 --live 10 --opens 2` | safe | 5.50, 5.30, 5.25 | 5.25, 5.44, 5.58 |
| | longest open | 0.48, 0.39, 0.32 | 0.23, 0.81, 0.44 |

The tail between current and safe is untouched. `wide` has one too, of 10 s, though it deletes nothing.
