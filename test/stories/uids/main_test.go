// Package uids_test checks that a loss leaves only a small gap in a folder's UIDs, and that none of them is used again.
package uids_test

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/registrar"
)

const (
	a, b = rig.A, rig.B
	// The gaps that a loss leaves in a quiet folder.
	gapWith, gapWithout, wideGap = 65_536, 524_288, 1 << 24
	folder                       = "Trash"
)

func TestMain(m *testing.M) {
	fakeclock.OneThread()
	m.Run()
}

// thirdMachine is a registrar.
type thirdMachine struct {
	mu     sync.Mutex
	disk   *vfs.MemFS
	silent atomic.Bool
}

func (m *thirdMachine) call(ctx context.Context, _ string, request []byte) ([]byte, error) {
	if m.silent.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(5 * time.Millisecond)
	m.mu.Lock()
	defer m.mu.Unlock()
	return registrar.Answer(m.disk, "/", request)
}

// swap gives it another disk, and returns a copy of the one that it had.
func (m *thirdMachine) swap(disk *vfs.MemFS) *vfs.MemFS {
	m.mu.Lock()
	defer m.mu.Unlock()
	was := m.disk.CrashClone(vfs.CrashCloneCfg{})
	if disk != nil {
		m.disk = disk
	}
	return was
}

// story is a pair, and what a client has seen of one account's folder.
type story struct {
	*rig.Rig
	account string
	third   *thirdMachine // nil if there is none
	least   uint64        // uids.least_allowance
	insist  time.Duration

	validities []uint32
	seen       map[uint32]mailbox.UID // the highest UIDNEXT under each
}

type setting struct {
	registrar bool
	home      int
	least     uint64
	insist    time.Duration
}

func tell(t *testing.T, set setting, plot func(s *story)) {
	t.Run(fmt.Sprintf("%+v", set), func(t *testing.T) {
		t.Parallel()
		rig.Story(t, func(r *rig.Rig) {
			s := &story{Rig: r, account: rig.AccountAt(set.home), least: set.least, insist: set.insist, seen: map[uint32]mailbox.UID{}}
			if set.registrar {
				s.third = &thirdMachine{disk: vfs.NewCrashableMem()}
			}
			r.Tweak = func(o *node.Options) {
				if o.Limits.LeastAllowance, o.Limits.Insist = s.least, set.insist; s.third != nil {
					o.Limits.Registrars = []registrar.Offer{{Name: "third", Registrar: registrar.StandIn(s.third.call)}}
				}
			}
			r.Pair()
			s.rest()
			s.upload(a, 3)
			s.rest()
			plot(s)
		})
	})
}

// tellAll tells a story with a registrar and without, about an account of each side's.
func tellAll(t *testing.T, plot func(s *story)) {
	t.Parallel()
	for home := range 2 {
		tell(t, setting{home: home}, plot)
		tell(t, setting{home: home, registrar: true}, plot)
	}
}

// tellWithRegistrar tells it about an account of each side's.
func tellWithRegistrar(t *testing.T, plot func(s *story)) {
	t.Parallel()
	for home := range 2 {
		tell(t, setting{home: home, registrar: true}, plot)
	}
}

// rest lets the witnesses clear, and the pair enrol with its registrar.
func (s *story) rest() {
	s.T.Helper()
	s.Settle()
	time.Sleep(10 * time.Second)
}

// upload adds messages a thousand at a time, as a client does that is told their UIDs. No call may wait long.
func (s *story) upload(side, messages int) {
	s.T.Helper()
	body, err := s.Sides[side].Receive(s.T.Context(), strings.NewReader("Subject: one of many\r\n\r\n"))
	s.Must(err)
	defer body.Release()
	h := s.Sides[side].Open(s.account)
	defer h.Close()
	for ; messages > 0; messages -= 1000 {
		batch := make([]backend.NewMessage, min(messages, 1000))
		for i := range batch {
			batch[i].Body = body
		}
		s.Promptly("an upload", func() error {
			_, err := h.Append(s.T.Context(), folder, mailbox.Quota{}, batch...)
			return err
		})
		s.look(side)
	}
}

func (s *story) look(side int) (now backend.Status) {
	s.T.Helper()
	h := s.Sides[side].Open(s.account)
	defer h.Close()
	s.Promptly("a look", func() (err error) {
		now, err = h.Status(s.T.Context(), folder)
		return err
	})
	if _, known := s.seen[now.Ref.Validity]; !known {
		s.validities = append(s.validities, now.Ref.Validity)
	}
	s.seen[now.Ref.Validity] = max(s.seen[now.Ref.Validity], now.Next)
	return now
}

// goesOn fails the test if a side's next UID is below one that the client has seen. It returns by how far it is above them all.
func (s *story) goesOn(side int) (gap int) {
	s.T.Helper()
	seen := maps.Clone(s.seen)
	now := s.look(side)
	if gap = int(now.Next) - int(seen[now.Ref.Validity]); gap < 0 {
		s.T.Errorf("side %d goes on from UID %d, and clients have seen those below %d", side, now.Next, seen[now.Ref.Validity])
	}
	return gap
}

func (s *story) expectValidities(want int) {
	s.T.Helper()
	if len(s.validities) != want {
		s.T.Errorf("the client has seen the UIDVALIDITYs %v, want %d", s.validities, want)
	}
}

func (s *story) expectGap(side, least, most int) {
	s.T.Helper()
	if gap := s.goesOn(side); gap < least || gap > most {
		s.T.Errorf("the gap is %d, want %d to %d", gap, least, most)
	}
}

func (s *story) smallGap() int {
	if s.third != nil {
		return gapWith
	}
	return gapWithout
}

// lose cuts a machine off, so that it hands nothing over, and returns it.
func (s *story) lose(side int) *vfs.MemFS {
	s.Part()
	s.Stop(side)
	return s.Sides[side].FS
}

// replace starts a new machine, or with its witness a new disk, and waits until that is rebuilt.
func (s *story) replace(side int, witness bool) {
	s.T.Helper()
	if witness {
		s.Restore(side, vfs.NewCrashableMem())
	} else {
		s.Sides[side] = &rig.Server{FS: vfs.NewCrashableMem()}
	}
	s.Start(side)
	s.Wire.Repair()
	began := time.Now()
	if s.AwaitLink(); time.Since(began) > 2*rig.Bound+s.insist {
		s.T.Errorf("the rebuild has waited %v", time.Since(began))
	}
	s.rest()
}
