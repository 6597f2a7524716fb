package protocol

import (
	"bytes"
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// diverged returns two copies of an account that have each been served alone.
func diverged() (pair [2]*server) {
	for side := range pair {
		s := newServer(side)
		a := s.account
		s.alone(func() {
			_ = a.Rules.Create("Work", "")
			for i := range byte(3) {
				_ = a.Rules.Deliver(mailbox.ID{byte(side) + i}, merge.Mail{Size: 1}, "", mailbox.Quota{})
			}
			f, _ := a.Rules.OpenName(mailbox.Inbox)
			first := a.Ledger.Entries(f, 0, mailbox.MaxUID)[0].UID
			_, _, _ = a.Rules.Move(f.Ref(), []mailbox.UID{first}, "Work")
			_, _ = a.Rules.Store(f.Ref(), []mailbox.UID{first + 1}, mailbox.FlagChange{Flags: []string{mailbox.Seen}})
			_, _ = a.Rules.OpenName(mailbox.Inbox)
		})
		pair[side] = s
	}
	return pair
}

// FuzzMessage gives a side any message, at any point of a join. The
// peer is authenticated, but a bug there must not bring this side down.
func FuzzMessage(f *testing.F) {
	var n uint8
	exchange(diverged(), 100, func(side int, data []byte) {
		f.Add(side == 1, n, data)
		n++
	})
	f.Add(false, n, codec.Append(nil, &Message{Requests: []Request{{ID: 1, UIDs: []mailbox.UID{1}}}, Audit: true, Broken: []mailbox.FolderID{1}}))
	f.Add(true, n, codec.Append(nil, &Message{Health: merge.Stale, Report: &merge.Views{}}))

	f.Fuzz(func(t *testing.T, toB bool, after uint8, data []byte) {
		var m Message
		if !decodes(t, data, &m, new(Message)) {
			return
		}
		pair, side := diverged(), map[bool]int{true: 1}[toB]
		exchange(pair, int(after), func(int, []byte) {})
		m.Bodies(true)
		s := pair[side]
		m.Account, m.Number = "u", s.account.taken+1
		s.receive(&m)
		s.alone(func() {
			for _, folder := range s.account.Rules.Tree() {
				_, _ = s.account.Rules.OpenName(folder.Name)
				s.account.Ledger.Index(folder)
			}
		})
		exchange(pair, 20, func(int, []byte) {})
	})
}

func FuzzHello(f *testing.F) {
	var a, b Hello
	b.Side = mailbox.B
	_, _ = a.Start(1, nil), b.Start(2, nil)
	f.Add(codec.Append(nil, &b))
	met, _ := Meet(a, b)
	b.Disk, _ = Meet(b, a)
	f.Add(codec.Append(nil, &b))

	f.Fuzz(func(t *testing.T, data []byte) {
		var h Hello
		if !decodes(t, data, &h, new(Hello)) {
			return
		}
		for _, ours := range []Hello{a, {Disk: met}} {
			if d, err := Meet(ours, h); err == nil && *d.Position() != *ours.Position() {
				t.Errorf("meeting changed our position to %v", d.Position())
			}
		}
	})
}

func FuzzSignal(f *testing.F) {
	f.Add(codec.Append(nil, &Signal{Asked: 1, Ready: true, Through: true}))
	f.Add(codec.Append(nil, &Signal{Kind: Yield, Account: "u", Term: 1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var g Signal
		if !decodes(t, data, &g, new(Signal)) {
			return
		}
		pair := diverged()
		exchange(pair, 100, func(int, []byte) {})
		s := pair[0]
		if _, _ = s.Hear(s.id, s.now, &g); s.given > s.now+timing.Lease {
			t.Errorf("%+v got a lease until %v", g, s.given)
		}
		s.step(func() {})
	})
}

// decodes decodes data into r, and checks that r then survives the trip.
func decodes(t *testing.T, data []byte, r, again codec.Record) bool {
	if codec.Decode(data, r) != nil {
		return false
	}
	encoded := codec.Append(nil, r)
	if err := codec.Decode(encoded, again); err != nil || !bytes.Equal(codec.Append(nil, again), encoded) {
		t.Errorf("%+v became %+v: %v", r, again, err)
	}
	return true
}
