package segment

import (
	"math"
	"slices"
	"time"
)

// A Tier is a kind of volume. See journal/hot-and-cold.md.
type Tier bool

// The tiers.
const (
	Hot  Tier = false // new mail lands there
	Cold Tier = true  // old mail is moved there
)

// Ancient is the age of a segment on a cold volume.
const Ancient = time.Duration(math.MaxInt64)

// Tier returns the volume's.
func (v *Volume) Tier() Tier { return v.tier }

// Age returns how long ago a segment was last written to, or 0 if it isn't here.
func (d *Dir) Age(id ID) time.Duration {
	switch s := d.find(id); {
	case s == nil:
		return 0
	case s.volume.Load().tier == Cold:
		return Ancient
	default:
		return max(0, time.Since(time.UnixMilli(s.written.Load())))
	}
}

// StreamTo returns the bulk stream that fills a tier.
func (d *Dir) StreamTo(tier Tier) *Stream {
	if tier == Cold && d.cold != nil {
		return d.cold
	}
	return d.Bulk
}

func (d *Dir) openCold() {
	if slices.ContainsFunc(d.volumes, func(v *Volume) bool { return v.tier == Cold }) {
		d.cold = newStream(d, true)
		d.cold.tier = Cold
	}
}
