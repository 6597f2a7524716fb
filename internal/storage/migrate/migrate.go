// Package migrate has the table of a data folder's formats, and what is done only for the sake of the older ones.
// test/formats opens a stored folder of each.
package migrate

import (
	"fmt"
	"strings"
)

// The formats of a data folder. A new field in a record needs no new one (see package codec), unless a release that passed over
// it would do harm. A start opens any from Oldest on, and labels it with Format before it serves. Earlier releases then refuse it.
//
//	format  what it changed                           the harm an earlier release would do   migration
//	1 to 3  (before release 1.0)                                                             refused: `twinbox import imap`
//	4       tags in records, a checksum in the label  misread every record                   the oldest that is opened
//	5       notes which mail may be a last copy       forget that                            none: the new fields start as zero
//	6       keeps deleted mail, and legal holds       leave erased mail, collect held mail   none: the bins start empty
//	        pins deliveries by a count in the head    let their tombstones expire
//	        puts rebuilt accounts on shelves          take them for empty                    CheckShelvesWithoutPlates, after 1.1.0
//	        stores a folder's summaries together      leave erased mail's summaries          DropOldSummaries
//	7       keeps tombstones for a time               forget deletions that are relied on    none: the new fields start as zero
//	        has a ring beside the metadata            leave out the last mail of a crash     DropTorn, which ends the old way
//	8       counts losses until stand-ins are read    erase beside an unread stand-in        none: an earlier loss counts as unread
//	        names copies after their folders          file an alias's copy a second time      none: 1.3.0's names are looked up too
//	        copies a long backlog in a series         recover from the start of one          none
//	        lodges mail that came and went            lose that with a disk                  none
//	        notes what each move and DELETE knew      let a deletion take what was saved     none: the new fields start as zero
//	        lists deleted bodies that are awaited     never fetch them                       none: the list starts empty
//	        notes signs of a rollback at a start      use UIDs again                         none: the new fields start as zero
//	        notes former machines' last runs          doubt their streams                    none: the list starts empty
//	        notes which deletions a lost disk lacked  let those take what it had moved       none: the new field starts as zero
const (
	// Oldest is the first that is opened.
	Oldest = 4
	// Format is the one that this release writes.
	Format = 8
)

// beforeRelease1 ends the refusal of anything that was written then.
const beforeRelease1 = "before release 1.0, and has been left as it is: run the old servers with the old release, " +
	"and copy their mail to a new pair with `twinbox import imap`, which keeps the UIDs (see docs/runbook/upgrade.md)"

// formatOf returns 0 for a label that names none.
func formatOf(label []byte) (format int) {
	_, _ = fmt.Sscanf(string(label), "twinbox format %d", &format)
	return format
}

// RefuseLabel fails if a data folder's label is from before release 1.0. Those had no checksum.
func RefuseLabel(dir string, label []byte) error {
	format := formatOf(label)
	if _, rest, ended := strings.Cut(string(label), "\n"); ended && rest == "" && format != 0 && format < Oldest {
		return fmt.Errorf("%s was written %s", dir, beforeRelease1)
	}
	return nil
}

// OldWitness is the error for a witness from then.
func OldWitness(path string) error {
	return fmt.Errorf("the witness %s was written %s; if its mail has been copied, delete it", path, beforeRelease1)
}
