# P2: a conditional STORE was carried out, and answered MODIFIED

**Fixed.** It is the same bug as [R5](R5-conditional-store.md).

- **Found by:** the review of 101206c.
