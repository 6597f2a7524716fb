# RS8: a drill's deletions get in if its machine joins the pair with its witness

**Open.** Rank 1. Found by an independent test of aee9ad7f.

- **You see:** Mail that was deleted in a drill is deleted in the pair too. Status is OK.
- **When:** The drill ran on a whole copy of a stopped server. That machine then takes the server's place, with an empty data folder, but with the drill's witness and the folder beside it.
- **What to do:** Delete the witness, and the `.stand-in` folder beside it, before you reuse a drill's machine.
- **Promise:** A drill's deletions never reach the pair. 1.2.0 kept that.

## Cause
The peer takes it for the same machine with a new disk. So the drill's runs, which the witness tells of, replace the real machine's in `PeerRuns`. Those were the only proof that the stream is a copy's.

## Tried
Doubting a stream if a former machine went on from the run that last met us, made none of the stream's later runs, and linked. That alone does nothing, as `meetMachines` keeps a career only for a machine that is replaced.
It would also have to keep one when a witness lacks the run in which the peer last linked. The rules for spares read those careers too, so that needs the simulator first.

The test is `test/known/scripts/RS8-a-wiped-drill-machine-brings-its-deletions.py`.
