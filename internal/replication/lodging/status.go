package lodging

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/standin"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Status is how a side stands with its stand-ins.
type Status struct {
	// SecondCopy says where an answer that the peer doesn't confirm has it.
	SecondCopy string        `json:"second_copy"`
	Places     []PlaceStatus `json:"places"`
	// Lodged and OneDisk count the changes that were answered without the peer: with a stand-in's copy, and with none.
	Lodged  int64 `json:"lodged_answers"`
	OneDisk int64 `json:"one_disk_answers"`
	// Exposed says that some of the latter may still be on one disk.
	Exposed bool `json:"exposed"`
	// Unheard names the stand-ins that may have a lost disk's changes, and have yet to be read.
	Unheard []string `json:"unheard,omitempty"`
	// Unread says why nothing is destroyed or called complete, if that is so: see Allows.
	Unread string `json:"unread,omitempty"`
	// Unreached says that a third machine has not been read since the sides last met or parted, though no loss may be known.
	Unreached bool `json:"-"`
	// Leaving says that the last stand-in may have streams which this side is about to drop.
	Leaving bool   `json:"-"`
	Kept    []Kept `json:"kept,omitempty"`
	// PeerLodged says that an absent peer has lodged changes which this side has not read. PeerWrote is when it was last seen to add any.
	PeerLodged bool      `json:"peer_lodged,omitempty"`
	PeerWrote  time.Time `json:"peer_wrote,omitzero"`
}

// Where a second copy is.
const (
	OnPeer    = "peer" // only status knows
	OnMachine = "stand-in"
	InFolder  = "folder"
	Nowhere   = "none"
)

// PlaceStatus is how one of them stands.
type PlaceStatus struct {
	Name  string `json:"name"`
	Local bool   `json:"local"` // it is the folder on this machine
	// SharesDevice says that it is on the data folder's device.
	SharesDevice bool   `json:"shares_device,omitempty"`
	Trouble      string `json:"trouble,omitempty"` // why answers pass it by
	Full         bool   `json:"full,omitempty"`
	Bytes        int64  `json:"bytes"` // of this side's streams, as last listed
	// OldKey says that some stream there may be readable only with an earlier key.
	OldKey bool `json:"old_key,omitempty"`
}

// Status uses no network.
func (l *Lodger) Status() Status {
	s := Status{SecondCopy: Nowhere, Places: []PlaceStatus{}, Lodged: l.lodged.Load(), OneDisk: l.unlodged.Load()}
	s.Exposed = s.OneDisk > 0 && !l.isCovered()
	for _, w := range l.writers {
		if w.name() == "" && !l.store.Disk().Record.Hosted { // its operator has taken it out, and not a healer that has no other
			continue
		}
		oldKey := standin.MayNeedOldKey(w.Keeper)
		w.mu.Lock()
		p := PlaceStatus{Name: cmp.Or(w.name(), w.Name), Local: w.local, SharesDevice: w.local && l.opts.SharesDevice, Bytes: w.listed.bytes, OldKey: oldKey || w.listed.oldKey}
		if w.trouble != nil {
			p.Trouble, p.Full = w.trouble.Error(), errors.Is(w.trouble, standin.ErrFull)
		}
		w.mu.Unlock()
		switch s.Places = append(s.Places, p); {
		case s.SecondCopy != Nowhere, p.Trouble != "":
		case p.Local:
			s.SecondCopy = InFolder
		default:
			s.SecondCopy = OnMachine
		}
	}
	standing := l.side.Standing()
	for _, r := range l.readers {
		var f findings
		if r.addObstacles(&f, standing); f.in[beingRead] || f.in[notHeard] {
			s.Unheard = append(s.Unheard, r.name())
		}
		r.mu.Lock()
		s.Unreached = s.Unreached || r.NameNow != nil && r.heard != r.occasionOf(standing)
		s.Leaving = s.Leaving || r.writer == nil && !r.overLink && r.name() != "" && (r.toDrop || r.tried != r.occasionOf(standing))
		r.silent.addTo(&s, standing)
		for _, f := range r.found {
			if f.kept != nil && !f.givenUp {
				s.Kept = append(s.Kept, *f.kept)
			}
		}
		r.mu.Unlock()
	}
	if err := l.Allows(Vouch); err != nil {
		s.Unread = err.Error()
	}
	slices.SortFunc(s.Kept, func(a, b Kept) int { return cmp.Or(a.Written.Compare(b.Written), cmp.Compare(a.StandIn, b.StandIn)) })
	return s
}

// IsOn reports whether this side has any stand-in.
func (l *Lodger) IsOn() bool { return len(l.writers) > 0 }

// AwaitRead returns true once each has been read, or has failed to answer. It gives up when either channel is closed.
func (l *Lodger) AwaitRead(cancel, linkEnded <-chan struct{}) bool {
	for _, r := range l.readers {
		for {
			standing := l.side.Standing()
			r.mu.Lock()
			tried, passed := r.tried, r.passed
			r.mu.Unlock()
			if tried == r.occasionOf(standing) {
				break
			}
			select {
			case <-passed:
			case <-cancel:
				return false
			case <-linkEnded:
				return false
			}
		}
	}
	return true
}

// cover is whether every change that has been answered is with the peer or a stand-in.
// The witness has that too. It tells the next disk whether to raise an alarm that only an operator can end.
type cover struct {
	mu    sync.Mutex
	whole bool
}

func (l *Lodger) isCovered() bool {
	l.cover.mu.Lock()
	defer l.cover.mu.Unlock()
	return l.cover.whole
}

// uncover comes before an answer from one disk.
func (l *Lodger) uncover() {
	l.cover.mu.Lock()
	l.unlodged.Add(1)
	l.cover.whole = false
	ticket := l.store.NoteLodged(false)
	l.cover.mu.Unlock()
	_ = l.store.WaitUnlessFull(ticket) // the change itself is durable
}

// restoreCover follows a catch-up, which began when there had been so many answers from one disk.
func (l *Lodger) restoreCover(unlodged int64) {
	l.cover.mu.Lock()
	defer l.cover.mu.Unlock()
	if l.unlodged.Load() == unlodged && !l.cover.whole {
		l.cover.whole = true
		l.store.NoteLodged(true)
	}
}

// watch follows a listing. It takes the youngest of a lost disk's streams, which the peer drops last, and so are listed for longest.
func (l *Lodger) watch(orphans []stream, dropped []string) {
	slices.SortStableFunc(orphans, compareAge)
	share := max(1, protocol.MostWatched/len(l.writers))
	var kept []string
	for _, s := range orphans[max(0, len(orphans)-share):] {
		kept = append(kept, s.Stream)
	}
	_ = store.SeeMissed(l.store, kept, dropped) // on a full disk it counts until the next start
}

// noteMadeGood ends the alarm about this side's last disk, once the peer has dropped its streams. It does that when both disks have them.
func (l *Lodger) noteMadeGood() {
	if !l.store.Missed().Found {
		return
	}
	for _, w := range l.writers {
		if _, err := w.look(); err != nil || w.lastListing().orphans > 0 {
			return
		}
	}
	if !l.store.Missed().MadeGood() {
		return
	}
	if _, err := l.store.GiveUpMissed(); err == nil {
		l.log.Info("both disks now have what this side's lost data folder had lodged")
	}
}
