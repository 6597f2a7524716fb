package protocol

import "twinbox.dev/twinbox/internal/core/codec"

// Testimony is what a second witness, the fleet's directory, has heard of a disk. It is written
// rarely, so it can show that a disk is old, but never that one is current.
type Testimony struct {
	Witness
	Birth uint32
}

// Code implements codec.Record.
func (t *Testimony) Code(c *codec.Coder) {
	codec.Nested(c, 1, &t.Witness)
	codec.Int(c, 2, &t.Birth)
}

// Testimony returns what the directory should hear, once the disk is durable.
func (d *Disk) Testimony() Testimony { return Testimony{d.Witness(), d.Birth} }

// Refuted reports whether the disk lacks something that it has had. What was said
// before its latest birth is of a disk whose loss has been dealt with.
func (d *Disk) Refuted(t Testimony) bool {
	return d.Pair != 0 && t.Pair == d.Pair && t.Birth >= d.Birth && !d.has(t.Position)
}

// Hear comes after Start, and like it must be durable before the testimony is replaced.
func (d *Disk) Hear(t Testimony) {
	if d.Highest = max(d.Highest, t.Highest); d.Refuted(t) {
		d.FindOld()
	}
}
