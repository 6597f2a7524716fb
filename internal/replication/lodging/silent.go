package lodging

import (
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
)

// silentPeer is what one keeper has of a peer that is away, and not known to be lost.
type silentPeer struct {
	since   time.Time // when the sides parted
	lengths map[string]uint64
	mail    bool
	wrote   time.Time
}

// notePeers follows a listing. A peer drops its streams soon after this side has them, so any with mail counts as lacked.
func (r *reader) notePeers(streams []stream, d *protocol.Disk, s Standing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	was, now := r.silent, silentPeer{since: s.Since, lengths: map[string]uint64{}}
	sameOutage := was.since.Equal(s.Since)
	if sameOutage {
		now.wrote = was.wrote
	}
	for _, one := range streams {
		if one.side == d.Side || one.Dropped || one.head == nil || d.Judge(one.head, false).Fate != protocol.Unneeded {
			continue
		}
		now.lengths[one.Stream], now.mail = one.Length, now.mail || one.note.mail
		if sameOutage && one.Length > was.lengths[one.Stream] {
			now.wrote = time.Now()
		}
	}
	r.silent = now
}

func (p silentPeer) addTo(s *Status, standing Standing) {
	if standing.Link != 0 || !p.since.Equal(standing.Since) {
		return
	}
	s.PeerLodged = s.PeerLodged || p.mail
	if p.wrote.After(s.PeerWrote) {
		s.PeerWrote = p.wrote
	}
}
