# The healer

## The problem
A dead machine took some 14 commands to replace, and on a Saturday it left mail on one disk for 54 hours. The target is 600 pairs of 10 TB on 60 hosts in two sites: two copies again within five hours of a host's death, and at most 12 pages a year, 4 if we can.
A review of 43dbbf6a played the obvious design on real servers, and lost mail in three ways. Its rules are: copy first, seat last, and wipe only on a receipt. [Seeds](seeds.md), [retirement](retirement.md) and [the record](pair-record.md) are the parts, and [the agent](agent.md) runs them. This page is about who decides.

## The design
`healing.Fleet.Plan` takes the hosts' reports, the pairs' records and orders, and the operator's wishes. It returns at most one write for each pair, and the pages. `Pair.Task` is the agent's half. Neither keeps anything, so any number of healers may run, and die anywhere.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does a healer with no state know of 15 minutes' silence? | Each host holds a lease as long as the grace, beside a short one. | A time in the report compares two machines' clocks, and after an outage of etcd every host looks dead. A timer in the healer starts again when that does. etcd renews leases by itself after an election. |
| Where does it run? | Beside etcd, under a role of its own. | In each agent: then any host could order itself any pair's key. |
| Is the seeding host in the record? | No, in the order, which only the healer writes. One transaction writes both. | The pair can write its record, and all routers hear of each change. |
| Whose word says that the survivor is sound? | Its agent's, from a host that is alive. | The side's own report has no lease, and may be a dead machine's. |
| When does a seed go? | On an order, which is given only while the pair is safe. | When no order names it. A restored directory would then delete what may be the last copy. |
| Who ends a doubt after a restore? | The healer, once both sides have confirmed. | Left until the next term, a side that dies months later can't confirm. |
| No room in the other site? | The survivor's own site, and a planned move once there is. | A page, and one copy meanwhile. |
| A side whose disk has died gives no receipt. | It is kept until `side discard`, which counts for one term. | A timer. |
| A site is lost with etcd's majority. | `host lost --force`, refused while any other host is away. | 600 times `pair vacate --force`. |

**Holding back.** Over two silent hosts of a site, or all of it, stop all replacing there. Hosts count from their short lease, as the long ones end a moment apart. A host that was silent counts for one more grace after its return, by a third lease. Without that the last two hosts of a returning site were replaced.

**Declaring a side gone** lets the survivor read its stand-ins. It is one field of the record, so only one side can be named, and the healer clears it once the pair is safe. At first any link did, and on real hosts a copy-only one then let the other side be declared too, for a gap of 33 million UIDs. The price: a side that returns, and goes again before that, is declared again with no grace. It is set when the grace ends, if the survivor sees a stream with mail that has not grown for half a grace, or on `host lost`.
Any such stream counts as lacked: a linked side drops its own within seconds, and to find out exactly would mean reading it all.

**New accounts** go to the pair with the fewest, where a pair with more than its share of bytes counts as that many accounts. By bytes alone, an import of empty accounts would all go to one pair.

## The roofline
A seed runs at 700 MB/s, so 10 TB take 3 h 58 min. With the grace and a rebuild of 6 minutes, that is 4 h 19 min if all twenty run at once, each between two hosts of its own. The hours below are `lab/healsim`'s, which assumes those rates, and lines of 1.1 GB/s. They show the placement, and not that real seeds add up.

| each change by itself | without | with |
| --- | --- | --- |
| A new pair's side b goes to the host that shares the fewest pairs with a's. By room alone, a host's twenty peers are all on one other. | 50 h 52 min | 4 h 20 min |
| A seed goes to the host with the fewest bytes on their way. | 4 h 20 min: equal hosts are spread by their room too | 4 h 20 min |

The second is for fleets in which one host is much emptier, or seeds outnumber hosts. There the largest goes first. But the survivors' graces end a moment apart, so a plan keeps a host for each pair that the directory has given up, and whose peer has yet to.

A plan for 600 pairs takes 1.8 ms at rest, and 4.8 ms with a site lost (`BenchmarkPlan`). The healer is woken by watches, and rests four times as long as it thought.

`go test ./internal/fleet/healer -full -run Site` has a real etcd, two healers, and 60 boards, all in one process on four busy cores, with one connection and no TLS. Hosts report one side at a time, which is the worst that they can do.

| | reports | took |
| --- | --- | --- |
| 600 survivors lose their peers | 630 | 0.4 s |
| The site returns, links and is safe | about 2,000 | 2.4 s |

There was one page, and no seed. Each report goes to every agent, about 5 KB times 60. That is the first thing to change for a much larger fleet, as an agent needs only the others' addresses. The sides' own traffic is not in this test.

## The simulator
`lab/healsim` runs `Plan`, `Task` and `seating.Member` over modelled hosts and mail. The rules between disks are `sim`'s, and here are taken on trust; so are receipts. In a storm everybody's news may be minutes old: two healers stall and die, hosts are cut from etcd or from each other, die or are wished away, and etcd is restored.
20,000 storms passed before the last two changes to declarations, and 10,000 after them. Stories cover what is policy, and kill each host after each step of a healing and of a move. All 34 mutations are noticed. One needed a story: a healer's write with no comparison survived 1,000 storms, as the machines write a higher term back.

| found by | what |
| --- | --- |
| A storm | A restore set an order back, and the host in the record was dead, so the order could not follow. The pair waited for good, with no page. So did one with a vacant seat. |
| Reading a trace | A seed's host was kept for the other side, while its agent had begun the first. |
| Storm 8,725 | A successor died before it linked. The healer named it, and the survivor, whose last peer was another, declared nobody. |
| Another | A restore lost a declaration, and by the rule above the other side was later declared too. Or it brought back an earlier one. Nobody declares during a doubt now, and the healer ends that with what the sides report. |
| Real agents | A new pair's order came a moment before its record, and paged. A board now holds such an order back. |
| Real hosts | A silent site whose other host was a spare passed for one silent host, and its side was replaced. Only hosts that have been emptied are left out now. |
| The same, one run in five | A move took the only host that could replace a lost stand-in, and the side would not retire beside one that it could not read. The seed's host now stands in meanwhile. |
| The benchmark | `fleet upgrade` did nothing just after an installation, which the agents had yet to report. The grace lasted a lease longer, as it counted from the link's end. With a short grace, a new machine that had yet to link paged. |

## A year
`go test ./internal/lab/healsim -run Years -v -years 16 -rack 10`. The rates are for each host and year, from Dean (2008, 2009) and Backblaze where those have any: 12 planned reboots, 2 crashes of 15 minutes on average, 0.67 failures of its rack, 0.42 of half its site's power, 0.1 of its site, 0.04 boards, 0.28 disks with a side each, and 0.015 deaths. Fires are left out, at one in 250 years.

| hosts in a rack | pages in each year | mean |
| --- | --- | --- |
| 10 | 4, 3, 7, 5, 10, 7, 4, 5, 8, 8, 11, 11, 6, 4, 4, 5 | 6.4 |
| 30, as Dean's racks have 60 | 3, 3, 2, 7, 2, 5, 6, 1 | 3.6 |

Nine in ten are for a rack or a site, one for each outage. The rest are for both sides of a pair being away. So the aim of 4 depends on the racks: to do better is to not wake anybody for ten silent hosts, or to start 200 seeds. By chance about one year in fifty would pass 12.
The first count had 13 in one year, as it took `no_survivor` and a pair that is down for two alerts. They are one event, and are now one alert.

Dead hosts were healed after 4 h 20 min, but for one after 6 h 6 min. About 900 seeds a year are begun and dropped, for crashes that outlast the grace by minutes. They cost no UIDs.

## Left
- Nothing moves sides onto a new, empty host but a healing, a new pair or `side move`.
- If the survivor is lost too, only a person goes on: with `resume` on what is left, or by taking the pair off the hosts, and restoring it by hand.
- A pair has one stand-in, which with two sites shares one with a side. So in a site's outage half the survivors have only their own folder. It can't be changed then, as it may have the other side's last changes. One in each site is the cure, but a side can't yet lengthen or shorten its list without a restart, and small fleets need both.
- `host ok-to-stop` goes by reports, so for two or three seconds after another host's death it still says yes.
- A former machine stays in the record until 32 more have come.
