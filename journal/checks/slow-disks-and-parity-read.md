# Slow disks and the ring's parity, read

A reading of [the scheduler and the digests](../slow-disks.md), [the ring's parity](../the-rings-parity.md), and the fixes of TC1, TC3, RW1, RW2 and SM4.

## Found
[SL1](../bugs/SL1-a-sealed-segment-kept-its-spare-room.md): each backup, and each pass of a seed, cost the server up to 64 MiB until its next start.
