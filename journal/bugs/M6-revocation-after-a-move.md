# M6: after a move away and back, a restored side gave a revoked right back

**Fixed.** It is the same bug as [F4](F4-revocation-after-a-move.md).

- **Found by:** the review of 101206c.
