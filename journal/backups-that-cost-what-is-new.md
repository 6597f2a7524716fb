# Backups that cost what is new
