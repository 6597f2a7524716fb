# Slow disks

## The measure
`twinlab bench disks` keeps each side's bodies on a modelled disk of 150 MB/s, on which a seek takes 5 ms and at most 200 requests begin in a second.
