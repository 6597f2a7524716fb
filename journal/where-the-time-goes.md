# Where the time goes

**The question for a machine of its own:** at full size, with nothing else on its 32 cores, is the dense pair's catch-up bound by the cores, the disk, the link, or by waiting? A fifth of the day can't say, as its metadata fits the caches.

**The questions for separate machines,** as sixteen pairs heal on one: with 600 pairs on 60 hosts, do twenty seeds add up, or do they meet at some host or in the directory? And how does the directory bear a site of 600 sides going and coming back?
