# K168: one user's COPY fills the stand-in, and others' new mail is lost with the disk

**Fixed.**

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** with the peer stopped, one user copied 90 MB beside a stand-in of 64 MiB. Another's 20 new messages were then lost with the disk.
- **Cause:** a COPY lodged bodies that the peer already had, in case the peer deleted them, and all accounts share the stand-in's room.
- **Fix:** a body that is on both disks is a *third copy*. Those of one stream get a third of the room that the keeper has left, and one account's an eighth. The packer asks for every body that no client has just brought, so a copy from a shared folder, a sweep, a move, and a copy whose original has been expunged count too. The keeper says how much room it has; one of 1.3.0 is taken to have 256 MiB.
- **Cost:** beyond that share, a copy is named as lost if its disk dies, and the peer's clients have deleted the original meanwhile, and the peer has not kept it. Such a body costs one look at its owners.
- **Left:** by reading, a copy in another account counts as new mail if its original is gone before it is lodged. And an answer waits only `peer.wait`, so the end of a very large COPY or message is lodged after its OK, and is counted.
- **Tests:** `TestACopyLeavesTheStandInRoomForNewMail`, `TestASmallCopyOutlastsADiskThoughThePeerHasLetTheOriginalGo`.

| option | verdict |
| --- | --- |
| Lodge no body that the peer has. | No. With `keep_deleted = 0`, or a crowded peer, every small COPY would lose its cover. |
| A share of the stand-in for each account. | No. A busy account's new mail would be refused while there is room. |
| Third copies in a stream of their own, which is dropped when room is short. | Exact, but not built: a reader would have to hold one stream's bodies while it takes another's lines. |
| Third copies only while the keeper is under a quarter full. | No. It needs no count, but a long outage would end their cover for all. |
