package store

// The formats of a data folder. A new field in a record needs no new one (see package codec), unless a release that passed over
// it would do harm. A start opens any from oldestFormat on, and labels it with Format before it serves. Earlier releases then refuse it.
//
//	format  what it changed                           the harm an earlier release would do   migration
//	1 to 3  (before release 1.0)                                                             refused: `twinbox import imap`
//	4       tags in records, a checksum in the label  misread every record                   the oldest that is opened
//	5       notes which mail may be a last copy       forget that                            none: the new fields start as zero
//	6       keeps deleted mail, and legal holds       leave erased mail, collect held mail   none: the bins start empty
//	        pins deliveries by a count in the head    let their tombstones expire
//	        puts rebuilt accounts on shelves          take them for empty
//	        stores a folder's summaries together      leave erased mail's summaries          the first collection deletes the old ones
//	7       keeps tombstones for a time               forget deletions that are relied on    none: the new fields start as zero
const (
	oldestFormat = 4
	// Format is the one that this release writes.
	Format = 7
)
