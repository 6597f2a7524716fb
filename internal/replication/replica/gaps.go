package replica

import (
	"fmt"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// Gap is an event at which mail may have gone missing, and that no operator has acknowledged. See protocol's gap.go.
type Gap struct {
	At    time.Time `json:"at"`
	Cause string    `json:"cause"`
	Text  string    `json:"text"` // what happened, and what may be missing
}

func (g Gap) String() string { return g.At.Format(time.DateTime) + " UTC: " + g.Text }

// AllGaps returns what either side has said, with each event once.
func AllGaps(a, b []Gap) (all []Gap) {
	for _, g := range slices.Concat(a, b) {
		if !slices.ContainsFunc(all, func(other Gap) bool { return other.String() == g.String() }) {
			all = append(all, g)
		}
	}
	return all
}

func describeGap(g protocol.Gap) Gap {
	d := Gap{At: time.Unix(int64(g.At), 0).UTC()}
	switch g.Cause {
	case protocol.LostChanges:
		d.Cause, d.Text = "lost_changes", fmt.Sprintf("side %v's metadata was damaged, and so was its second copy: mail and changes that its peer had yet to store may be missing", g.Side)
	case protocol.ResumedDamaged:
		d.Cause, d.Text = "resumed_damaged", fmt.Sprintf("side %v was resumed on what could be read of its damaged metadata: any account may lack mail", g.Side)
	case protocol.ReplacedMetadata:
		d.Cause, d.Text = "replaced_metadata", fmt.Sprintf("side %v's data folder was replaced: its volumes may have mail that the peer never got, and that only the earlier folder lists", g.Side)
	default:
		d.Cause, d.Text = "no_sound_disk", "the sides met with no sound disk: any account may lack mail that was only on a later disk, or in damaged metadata, and deleted mail may be back"
	}
	return d
}

// Gaps returns them oldest first. While there is one, no body is collected.
func (r *Replica) Gaps() (gaps []Gap) {
	disk := r.store.Disk()
	for _, g := range disk.Gaps.Open() {
		gaps = append(gaps, describeGap(g))
	}
	return gaps
}

func (r *Replica) logGaps() {
	for _, g := range r.Gaps() {
		r.log.Error("mail may be missing, so no space is freed until that is acknowledged: see `twinbox loss`", "why", g.String())
	}
}

// AcknowledgeGaps returns those that were open.
func (r Inside) AcknowledgeGaps() (gaps []Gap, err error) {
	r.diskMu.Lock()
	defer r.diskMu.Unlock()
	if gaps = r.Gaps(); len(gaps) == 0 {
		return nil, nil
	}
	r.log.Warn("the operator has acknowledged that mail may be missing", "gaps", gaps)
	_, err = r.changeDisk(func(d *protocol.Disk) error {
		d.Gaps.Acknowledge()
		return nil
	})
	r.opts.Bodies.Freed(0)
	return gaps, err
}

// KeepCopy stores that a late machine has handed over all its mail, and tells the peer. A side that doesn't hear of it learns at its next meeting.
func (r Inside) KeepCopy(former *protocol.Disk) error {
	err := r.noteCopy(former)
	if l := r.state.Load().link; err == nil && l != nil {
		_, err = l.Calls.Call(l.ctx, codec.Append([]byte{callKeepCopy}, former))
	}
	return err
}

func (r *Replica) noteCopy(former *protocol.Disk) error {
	_, err := r.updateDisk(func(d *protocol.Disk) error {
		d.KeepCopy(former)
		return nil
	})
	return err
}

func (l *link) answerKeepCopy(request []byte) error {
	var former protocol.Disk
	if err := codec.Decode(request, &former); err != nil {
		return err
	}
	return l.r.noteCopy(&former)
}
