package protocol

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Testimony is what a second witness, the fleet's directory, has heard of a disk. It is written
// rarely, so it can show that a disk is old, but never that one is current.
type Testimony struct {
	Pair uint64
	ledger.Position
	Highest, Birth uint32
	// ResumedOn is the machine, if only an operator vouches for the disk. It may be a spare in a drill, so it speaks for no other.
	ResumedOn uint64
}

// Code implements codec.Record.
func (t *Testimony) Code(c *codec.Coder) {
	codec.Int(c, 1, &t.Pair)
	codec.Nested(c, 2, &t.Position)
	codec.Int(c, 3, &t.Highest)
	codec.Int(c, 4, &t.Birth)
	codec.Int(c, 5, &t.ResumedOn)
}

// Testimony returns what the directory should hear, once the disk is durable. Its Pair is 0 if
// there is nothing to say: the folder is empty, may be old or has made its pair up, or it is for the machine's successor to speak.
func (d *Disk) Testimony() Testimony {
	if !d.MayServe() || d.Provisional {
		return Testimony{}
	}
	t := Testimony{Pair: d.Pair, Position: *d.Position(), Highest: max(d.Highest, d.Base), Birth: d.Birth}
	if d.Fill == merge.Resumed {
		t.ResumedOn = d.Machine
	}
	return t
}

// Refuted reports whether the disk lacks something that it has had. What was said
// before its latest birth is of a disk whose loss has been dealt with.
func (d *Disk) Refuted(t Testimony) bool {
	if t.ResumedOn != 0 && t.ResumedOn != d.Machine && d.Finding != Unwitnessed {
		return false
	}
	// A backup doesn't know which births have been given out since. But Resume has put Base above all that was said before it.
	if d.Fill == merge.Resumed && t.Highest < d.Base {
		return false
	}
	return d.Pair != 0 && t.Pair == d.Pair && t.Birth >= d.Birth && !d.has(t.Position)
}

// Hear comes after Start, and like it must be durable before the testimony is replaced.
func (d *Disk) Hear(t Testimony) {
	if d.Highest = max(d.Highest, t.Highest); d.Refuted(t) {
		used := d.Used // the directory may only now give away a copy that has been running
		d.FindOld()
		d.Used = used
		if d.Finding == Vouched && !d.Witnessed.has(t.Position) {
			d.Finding = NoFinding
		}
	}
	if d.Pair == 0 && d.Awaits == 0 {
		d.Awaits = t.Pair
	}
}
