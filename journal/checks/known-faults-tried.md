# Suspected faults of 1.3.0, tried at ce2a57d4

72 rows were read against their pages and the manual. The likeliest were then tried on real processes, with no random load.

| verdict | rows |
| --- | --- |
| open | K4, K111, K106, K206, K211, RC6, KC7, AT1, L5, J33, Q11, S35, RJ3, Q7, CK3, MR6, OP7, OY7, HL2, K178, K179, K183, K131, K133, K199, K201, K202, K139, K205 |
| holds | ST7, RP6, K278, K279, K281 |
| fixed | B1, OP5, DC5, ET8, OP3, CY10, UP4, FF5, RC10, K129 |
| a limit | K105, K113, KN19, E40, TC2, N6, CT2, Q10, limit3, K104, K119, K120 |
| no time | DR2, SD1, R12, SLP1, Q17, SD3, OY2, SM1, K132, K197, K212, K169, K275, K276, K277, K300 |

Each open row has a page and a script, showed twice, and held in its control. The exceptions are J33, which showed as K111, and AT1, which is SD7 and was only read. The fixed rows were only read.

## What held
- ST7: five runs with damaged metadata in a catch-up kept 20 of 20 held messages.
- RP6: two backups of the leader in a catch-up changed no UID. They may have missed the moment.
- K279: one erasure on a replaced machine's clone took nothing from the pair.
- K104: with both disks lost, a stand-in's mail came back after `resume` and `admit --keep-changes`, in one run.
- K278 and K281 held in an earlier trial.

## Leads
- DR2, SM1 and K276 need a snapshot with its memory; SD1, SD3 and half of limit3 need a wrong clock.
- K205 may have kin: other commands that a restore of etcd undoes, and that a timer then makes final.
- K178 and K179 have one root, and so have RC6 and KC7.
- Several rows name more than one case. Each verdict says which was left out.
