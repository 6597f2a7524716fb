# M2: an old disk that lacked a body kept deleted mail

**Fixed.** It is the same bug as [S11](S11-old-disk-keeps-deleted-mail.md).

- **Found by:** the review of 101206c.
