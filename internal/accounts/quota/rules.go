// Package quota has what a site adds to each account's own quota: its domain's, some leeway, and warnings. See journal/domains.md.
package quota

import (
	"cmp"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/support/domain"
)

// Rules may be copied. The zero value adds nothing.
type Rules struct {
	Domains  *Domains
	Warnings *Warnings
	Grace    config.Margin
	Extra    map[string]config.Margin // by folder
	// PeerKeepsUp, if set, reports whether mail in transit between two accounts will be gone in a moment.
	PeerKeepsUp func() bool
}

// ForDelivery returns the quota that holds for an account's incoming mail, given its own.
func (r Rules) ForDelivery(a auth.Account, q mailbox.Quota) mailbox.Quota {
	q.Grace = r.Grace.Of(q.Bytes)
	room, limit := r.Domains.roomFor(a)
	switch {
	case limit == 0:
	case room <= 0:
		q.Bytes, q.Grace = 1, 0 // 0 bytes would be no limit
	default:
		most := room + r.Grace.Of(limit)
		most = min(cmp.Or(q.Bytes+q.Grace, most), most)
		q.Bytes = min(cmp.Or(q.Bytes, room), room)
		q.Grace = most - q.Bytes
	}
	return q
}

// ForFolder is the same for mail that a client puts in a folder, which gets no grace.
// A folder's extra room is added to the domain's quota too, or its users could not delete by way of Trash.
func (r Rules) ForFolder(a auth.Account, q mailbox.Quota, folder string) mailbox.Quota {
	return r.forFolder(a, q, folder, 0)
}

// ForMove is ForFolder for mail that leaves another account. Within a domain that adds nothing in the end, but counts in both accounts
// until the peer has it. So the domain may hold its quota once more, unless that would last, and keep all its mail out.
func (r Rules) ForMove(from, to auth.Account, q mailbox.Quota, folder string) mailbox.Quota {
	_, limit := r.Domains.Of(to)
	if limit == 0 || domain.Of(from.Name) != domain.Of(to.Name) || r.PeerKeepsUp == nil || !r.PeerKeepsUp() {
		return r.ForFolder(to, q, folder)
	}
	return r.forFolder(to, q, folder, limit)
}

func (r Rules) forFolder(a auth.Account, q mailbox.Quota, folder string, inTransit int64) mailbox.Quota {
	extra := r.Extra[folder]
	q.Bytes += extra.Of(q.Bytes)
	if room, limit := r.Domains.roomFor(a); limit > 0 {
		room = max(room+extra.Of(limit)+inTransit, 1)
		q.Bytes = min(cmp.Or(q.Bytes, room), room)
	}
	return q
}
