# CK2: the first listing with STATUS while apart syncs once for each folder

**Open.** Rank 3. Found by an independent test of all faults: test/check without `-busy`, which it fails on a slow disk.

- **Breaks:** D16, unless this counts as a command's own work. It costs only a wait.
- **Shows:** a `LIST ... RETURN (STATUS ...)` that meets a cut waits for the lease, and then for the disk, folder by folder. With 22 folders and a flooded disk that took 3.1 to 3.8 s. With 4,000 it took 6.5 to 15 s in 3 of 3 runs, and 0.1 s before the cut. The next listing is quick again.
- **Cause:** the first look at a folder on a side that is alone marks it as served (internal/core/merge/account.go, `markServed`), which is synced before the answer. internal/frontend/imap/list.go asks for one folder at a time.
- **1.1.0** has it too: the script took 13.9 s there.
- **Idea:** have such a listing show all its folders in one step. The script goes by real time, so it can hold on a disk whose syncs cost nothing.
