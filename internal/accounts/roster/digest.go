package roster

import (
	"encoding/json"
	"slices"

	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// The sides compare their accounts by buckets of names, so that what crosses the link follows what differs.
const buckets = 256

func bucketOf(name string) int { return int(xxhash.Sum64String(name) % buckets) }

// digests sums up the lines and the history of each bucket, in any order.
type digests [buckets]uint64

func (d *digests) add(name string, digest uint64) { d[bucketOf(name)] += digest }

func (d *digests) total() (sum uint64) {
	for _, digest := range d {
		sum += digest
	}
	return sum
}

// digestOf leaves out the aliases that a database has lost, which each side notices at its own time, and likewise the last password before a hold.
// A database's quota of 0 counts as none, as it does for a peer of protocol 12: most rows have it, and an upgrade waits for a status of OK.
func digestOf(r auth.Record) uint64 {
	r.LastPassword, r.Claimant = "", ""
	r.Rules.ByDomain, r.Listed.Changed, r.Listed.NoApps = false, "", false // which a peer with 1.1.0 doesn't keep
	r.Rules.NoForwards = false                                             // nor one with 1.3.0 this
	if r.FromDatabase {
		r.Quota, r.MessageQuota = auth.OwnLimit(r.Quota), auth.OwnLimit(r.MessageQuota)
	}
	r.Aliases = slices.DeleteFunc(r.DirectAliases(), func(a auth.Alias) bool { return a.Lost != 0 })
	return xxhash.Sum64String(r.Line())
}

// quietDigestOf is of the lost and indirect aliases, and of LDAP's date. It is added to the bucket's digest, though not to the line's.
// So a side hears of its peer's, and status says nothing.
func quietDigestOf(r auth.Record) (sum uint64) {
	if r.Listed.Changed != "" {
		sum = xxhash.Sum64String(r.Name + " " + r.Listed.Changed)
	}
	for _, alias := range r.Aliases {
		if alias.Lost != 0 {
			sum += xxhash.Sum64String(alias.Name)
		} else if alias.Indirect {
			sum += xxhash.Sum64String(alias.Name + " " + r.Name)
		}
	}
	return sum
}

// missingDigest stands for a known account that has no line, or for one of its aliases, so that a side which never saw it hears of it.
func missingDigest(name string) uint64 { return xxhash.Sum64String("missing " + name) }

// usurpedDigest makes a line that is held differ from the same line on a side that serves it.
func usurpedDigest(name string) uint64 { return xxhash.Sum64String("usurped " + name) }

func (e entry) digest() uint64 {
	text, _ := json.Marshal(e.shared()) // an entry holds nothing that it could refuse
	return xxhash.Sum64(text)
}
