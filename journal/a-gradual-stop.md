# A gradual stop, and a start that links first

## The problem
A planned stop said BYE to all its clients at once, so it was a failover without the lease. Each client then cost the peer an RSA signature, as it could not open the other side's TLS tickets.
The longest wait of a delivery in a planned restart may be 250 ms, and was 382.

## The design
- **The stop.** All ports close at once, and LMTP ends as before, so new mail crosses to the peer while the clients leave. IMAP sessions then get their BYE at 250 a second for each core.
  A returning client costs 1.4 to 3 ms, so that is a third to three quarters of a like machine. The last 200 go together.
- **Six seconds at most.** The unit allows 30 s, of which commands may take 3, the hand-over of mail 15, and closing and last words the rest. Mail comes first, so none of those was shortened.
  Beyond 1,500 clients a core the pace rises, and [the peer's door](the-door.md) queues what it can't take.
- **The start.** The clients' ports open once the link is up and the peer's news has been fetched ([L46](bugs/L46-start-before-link.md)).
- **Ticket keys.** Each side seals with a random key of its own, changed daily, and opens with any key of the last week from either side. So there is nothing to agree on after a partition.
  A side keeps one question open on the link's calls, which the peer answers when its key changes. An idle link carries nothing for it.

## Numbers
Single runs on a busy machine, with two cores for side b and the stores in memory. `herd --scheme PLAIN`.

| | fcbe0728 | now |
| --- | --- | --- |
| `--sessions 4000`, a kill: 99% back, s | 8.7 | 3.4; 3.6 |
| side b's CPU for each client, deliveries included, ms | 3.1 | 1.4; 1.5 |
| the same with `--no-tickets`, ms | | 2.1 |
| `--sessions 4000 --event stop`: longest wait of a delivery, ms | 382 | 61 |
| the stop takes, s | 0.6 | 6.1 |
| `--sessions 500 --event stop --round-trip 80ms`: longest wait, ms | 730 | 174 |
| the start takes, s | 0.14 | 0.68 |

Without tickets the two builds do the same work, so 3.1 against 2.1 shows how noisy the machine was. Tickets by themselves save about 0.7 ms a client.

## Options that were weighed, and not built
| option | why not |
| --- | --- |
| Derive ticket keys from the pair's key and the date | No exchange is needed, but a key file stolen next year opens every TLS 1.2 session recorded today. |
| Open the ports at once, and only keep `/readyz` at 503 | An MTA doesn't ask `/readyz`. |
| Keep LMTP open during the drain | The hand-over would start six seconds later, and gain nothing. |
| Pace the drain by the length of the peer's queue | The six seconds decide the pace whenever it matters. |
| A longer timeout in the unit | Installed copies of the old unit would kill a side in the middle of its hand-over. |
