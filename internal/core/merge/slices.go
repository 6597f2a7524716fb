package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// PackSlices returns the mail for an empty copy as parcels of about room entries, each with its bodies. Pack then brings the rest.
//
// A folder is cut between modseqs, as the copy's verdicts go by those. The slices fit only each other: a message that
// had moved between two would seem deleted. So a copy that lacks the last one must be vacated.
func (a *Account) PackSlices(room int) func(yield func(*Parcel, []mailbox.ContentID) bool) {
	return func(yield func(*Parcel, []mailbox.ContentID) bool) {
		whole := a.Outline()
		whole.Wary = a.wary()
		reached := slices.Clone(whole.Folders) // each slice has the whole tree, or the copy would fill its gaps with default folders
		for i := range reached {
			v := &reached[i].View
			v.ModSeq, v.Horizon, v.Restamped, v.Digest = min(v.ModSeq, 1), 0, 0, 0
		}
		var since mailbox.ModSeq
		for i := 0; i < len(reached); {
			p := *whole
			p.Folders = slices.Clone(reached)
			var bodies []mailbox.ContentID
			for left := room; left > 0 && i < len(reached); i, since = i+1, 0 {
				f, packed := a.Ledger.Folder(reached[i].ID), &p.Folders[i]
				s := a.Ledger.SliceAbove(f, since, left)
				packed.Delta, packed.ModSeq, packed.Digest = s.Delta, s.Through, packed.Digest+s.Digest
				if s.Through == f.ModSeq {
					packed.View = f.View
				}
				if since < packed.Horizon {
					packed.Present = a.Ledger.Index(f)[ledger.All].ToArray()
				}
				bodies = append(bodies, a.packMessages(&p, packed, 0)...)
				reached[i].View, since = packed.View, s.Through
				left -= len(s.Entries) + len(s.Vanished)
				if since < f.ModSeq {
					break
				}
			}
			p.MoreSlices = i < len(reached)
			if !yield(&p, bodies) {
				return
			}
		}
	}
}

// InParts returns the parcel with only so many of its tombstones, and then the rest in parcels that change nothing else.
// A copy that lacks those is sound: any Pack brings them again.
func (p *Parcel) InParts(room int) (parts []*Parcel) {
	part := *p
	for left := p.Deleted; len(left) > 0 || parts == nil; {
		n := min(len(left), room)
		part.Deleted, left = left[:n], left[n:]
		parts = append(parts, new(part))
		part.Folders, part.Delivered, part.Former, part.Purges = slices.Clone(p.Folders), nil, nil, nil
		for i := range part.Folders {
			f := &part.Folders[i]
			f.Delta, f.Arrived, f.Marks = mailbox.Delta{}, nil, nil
		}
	}
	return parts
}
