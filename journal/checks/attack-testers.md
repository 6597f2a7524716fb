# Independent checks

Fourteen checks, none by an author of the code. Each had the requirements, the promises and the known bugs, and showed each find on the unchanged programs, as separate processes, with a control.
Four took a part each, on 90f9672 and just after. Ten then attacked the fixes. Their scripts are not in the tree.

## The system
| part | what ran, and held | found |
| --- | --- | --- |
| The core, and every promise | Some 80 runs of the recorders, scenarios and a fleet, and 2,400 random partitions. See [the last check](after-the-last-fixes.md). | B26, A3 |
| Clients and connectors | Six caching sessions under faults; 1,500 rounds of folder commands; Postfix, HAProxy, mbsync and POP3 through 18 faults; 2,376 commands and 105 scripts beside Dovecot. | B11 to B16, B20, B22, B23 |
| The operator's tools | 202 stories from the runbook, 22 of them from 101206c; 114 stories of imports from Dovecot; 11 upgrades, changes of a disk and restores under load. | J17 to J20, V3, V4 |
| Accounts and the fleet | About 1,100 moves, most under faults; nine runs of random account commands. | Q15 to Q19, Q30, T12 to T14, B21 |

B11, B12 and J17 could lose mail. [The bugs' pages](../bugs/README.md) have the rest.

## The fixes
| fixes | what the attack found |
| --- | --- |
| T11, J14, J17 | T11's revived mail beside 101206c, and J14's let an import delete the only copy. Both were repaired. J17 then had two more ways in. |
| V3, V4, G8 | V3 had missed `resume`. The others held. |
| B11 to B16 | **B15's lost mail, and was undone.** B13 and B16 each had one more case. |
| J18, and then J25 and J26 | J18's could dismiss the only side a. Its repair spared one machine too many. Both were repaired. |
| Q6, Q7, Q15 to Q19 | Q7's dropped a new password, Q16's locked an account out, and Q6's gave a false warning. Q17 and Q18 had more cases. Q31 is new. |
| Q30, and those repairs | **Q30's could remove a live account, and was undone.** Q17 had more cases. Q32 is new. |
| T6, T10, F2, T12 to T14, A3 | T6's and T10's could hold up a move or an account beside 101206c. Both were repaired. F2 and T14 had more cases. T15 and A4 are new. |
| B21 to B26, J19 to J22, Q20 | J19's stalled deliveries, and was repaired. The others held. |
| A4, X11, and the last repairs of J17, J26 and Q17 | No harm. A4 has one more case. |
| E13, E14 | No harm, but no check reached what sets them off. Only the simulator shows them. E15 came too late for any check. |

## Not traced, or not tried
- Two runs with cuts ended with mail in two folders, which fits H7. One run that hung in its own harness showed one modseq with two sets of flags, while the sides may have been apart.
- A STORE or EXPUNGE that meets a move's freeze can get OK with no untagged answer. In 227 moves no client's cache went wrong by that.
- The policy service and `at_rcpt` defer mail for a full account whose script would only forward it. The manual now says so.
- From reading only: commands that conflict while apart can give back a membership, share a key, or forget a former name; a side that alone can't reach the database ignores its peer's hold;
  an import can give a folder that is in use the rights of a new one at the source; and `export` or `import` on a stale side can reach a name's former owner.
- Hardly tried: OAuth, LDAP, MySQL, etcd's roles or several members, encrypted backups, and wrong clocks.
