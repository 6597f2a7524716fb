# An independent test of the fixes of fleets

It began on 446689f5. All seven finds show on 3bd07b9b. Each showed at least twice, and its control holds. The scripts need `df_lib.py` and `et_lib.py`.
It read d883e9ee, 0427f913, f9eceb4d, and the fleet's parts of 45ea4c21, 83e1d4d3, c3ec456b and 851d77d9. It ran no load, and no build of 2b23a2a5.

| id | rank | worse than 1.1.0 | what goes wrong |
| --- | --- | --- | --- |
| DF1 | 2 | yes | Redoing a rename after a restore gives a user another's mail |
| DF2 | 2 | no | After a restore, a lost `+` account's mail goes to another person |
| DF3 | 3 | yes | A restore from long ago holds up an upgrade |
| DF4 | 2 | yes | An account that is removed during an upgrade can't be restored |
| DF5 | 2 | yes | No account can move from 1.1.0 to an upgraded pair |
| DF6 | 3 | yes | The advice for a vanished name is refused |
| DF7 | 2 | no | A restore gives a name's new owner the first one's mail |

## What held
- Moves from an upgraded or half-upgraded pair to one with 1.1.0; from a half-upgraded one also under roles, with 1.1.0's clerk and router. A move that DF5 held up ended after the upgrade, with its mail.
- After a restore, a lost account that is added again returns to its pair and its mail, also under its later name, and can then be moved. 1.1.0 gave it an empty mailbox.
- A lost name that is added, removed and added again is empty.
- A fleet with a database and a fresh listing bounces an unknown name.

## Leads
- With ids: a row is renamed, `account rename` follows, and 2 s later the old name gets a new row. `account accept` then asks for the rename that was just made, and mail gets 451. Seen twice, and not traced or compared with 1.1.0.
- Two requests that 1.1.0 never answered were still under `witness/PAIR/request/` about 20 s later. Whether they expire was not checked.
- `account erase` refuses while the owner's pair runs 1.1.0. It says so.
- By the code: an alias that is removed while a side is down counts as vanished there after a later restore (`droppedBy`).
- By the code: a side that once meets an older etcd stays `forked` if the right one has compacted meanwhile (`mirror.load`).
- Not run: silent members, joins (T40), FL1, FL5, FL6, FL9 to FL13, AC16, RJ5, and a stale listing.
