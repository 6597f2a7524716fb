# The attack on snapshots
