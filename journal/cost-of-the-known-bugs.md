# What the fixes since 1.0.0 cost

Kept deleted mail, a second look at the clocks and the rule for spares all touch the path that mail takes. So 50b7ed17 and 57f0e6a4 ran in turn on 32 cores, under one build of `twinlab`. No answer was wrong.
The host was shared, and the slowest runs of both builds are those in which the machine waited for its cores.

| | 50b7ed17 | 57f0e6a4 |
| --- | --- | --- |
| `catchup --shape split --mailboxes 60000`: current, s | 6.9; 5.9; 5.3 | 6.0; 4.9; 7.5 |
| safe, s | 8.4; 6.8; 6.1 | 7.0; 6.0; 9.8 |
| CPU for each message, ms | 0.95; 0.90; 0.85 | 0.89; 0.83; 0.97 |
| `steady --connections 64 --duration 10s`: a second | 4,052; 8,271; 7,916 | 5,460; 7,308; 3,577 |
| CPU for each, ms | 1.39; 1.10; 1.15 | 1.32; 1.24; 1.42 |
| the same again: a second | 7,734; 5,736; 4,716; 3,321; 3,811 | 6,230; 6,333; 4,044; 3,475; 7,372 |
| CPU for each, ms | 1.25; 1.31; 1.29; 1.50; 1.50 | 1.31; 1.25; 1.38; 1.53; 1.29 |
| `bully --attacks search`: others' deliveries, p99, ms | 16; 11; 84 | 13; 15; 34 |

No difference is outside the noise. But among the runs that hardly waited, the new build's steady rate was 5 to 12% lower, so a small cost is not ruled out.
