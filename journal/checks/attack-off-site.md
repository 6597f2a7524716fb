# An attack on the off-site copy and the backups

It found K70 to K76.
