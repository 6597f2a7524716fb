package lodging

import (
	"context"
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/protocol"
)

// A lost disk's streams are for its peer to read. If only the lost side had that stand-in in its settings, nobody would, and nothing would
// say so. So the successor asks the peer, and otherwise keeps them for the operator. It asks by streams, as the sides may have other addresses for one machine.

// isUnshared reports whether the peer's stand-ins lack the streams with mail that another disk of our side has left with this one.
// Without a link, or an answer, it goes by the last.
func (r *reader) isUnshared(streams []stream, d *protocol.Disk, s Standing) (_ bool, err error) {
	if r.writer == nil || r.writer.local {
		return false, nil
	}
	var names []string
	for _, one := range streams {
		if r.isPredecessors(&one, d) && d.JudgeOwn(one.head).Fate == protocol.Unneeded {
			names = append(names, one.Stream)
		}
	}
	if len(names) == 0 {
		r.unshared = false
	} else if s.Link != 0 && d.PeerProtocol16 {
		ctx, cancel := context.WithTimeout(r.l.ctx, r.patience(s))
		defer cancel()
		var lists bool
		if lists, err = r.l.side.PeerLists(ctx, names); err == nil {
			r.unshared = !lists
		}
	}
	return r.unshared, err
}

func (r *reader) isPredecessors(s *stream, d *protocol.Disk) bool {
	return s.side == d.Side && !s.Dropped && s.head != nil && s.note.mail && !r.writer.hasWritten(s, d)
}

// Lists is the other end of Side.PeerLists. It says no only if every third machine has answered.
func (l *Lodger) Lists(ctx context.Context, names []string) (bool, error) {
	type answer struct {
		lists bool
		err   error
	}
	answers, asked := make(chan answer, len(l.readers)), 0
	for _, r := range l.readers {
		if r.overLink || r.name() == "" || r.writer != nil && r.writer.local {
			continue
		}
		asked++
		go func() {
			streams, err := list(ctx, r.Keeper, callPatience)
			answers <- answer{slices.ContainsFunc(streams, func(s stream) bool { return slices.Contains(names, s.Stream) }), err}
		}()
	}
	var failures error
	for range asked {
		a := <-answers
		if a.lists {
			return true, nil
		}
		failures = errors.Join(failures, a.err)
	}
	return false, failures
}
