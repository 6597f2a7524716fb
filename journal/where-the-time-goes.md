# Where the time goes

**The question for a machine of its own:** at full size, with nothing else on its 32 cores, is the dense pair's catch-up bound by the cores, the disk, the link, or by waiting? A fifth of the day can't say, as its metadata fits the caches.
