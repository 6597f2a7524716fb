package protocol

import (
	"bytes"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// step runs a step on a link, or alone if that is 0, and returns what it sends, encoded.
func step(a *Account, link uint64, do func()) (sent [][]byte) {
	a.Begin(a.Self, Link{ID: link})
	a.Want(true)
	a.Alone = link == 0
	do()
	for _, m := range a.Advance() {
		sent = append(sent, codec.Append(nil, m))
	}
	a.Flush()
	return sent
}

// empty returns a side's copy of an account that is new.
func empty(side int) *Account {
	self := merge.Self{Side: mailbox.Side(side), Epoch: uint64(side + 1), Base: 1000, Now: time.Unix(1000, 0), Births: merge.Births{Rebuilt: true}}
	a := Open("u", new(memkv.KV), self)
	a.Self = self
	return a
}

// diverged returns two copies of an account that have each been served alone.
func diverged() (pair [2]*Account) {
	for side := range pair {
		a := empty(side)
		step(a, 0, func() {
			_ = a.Create("Work", "")
			for i := range byte(3) {
				_ = a.Deliver(mailbox.ID{byte(side) + i}, merge.Mail{Size: 1}, "", mailbox.Quota{})
			}
			f, _ := a.OpenName(mailbox.Inbox)
			_, _, _ = a.Move(f.Ref(), []mailbox.UID{1, 2}, "Work")
			_, _ = a.Store(f.Ref(), []mailbox.UID{3, 4}, mailbox.FlagChange{Flags: []string{mailbox.Seen}})
			_, _ = a.OpenName(mailbox.Inbox)
		})
		pair[side] = a
	}
	return pair
}

// exchange lets the two talk, for at most so many messages, and calls heard with each.
func exchange(pair [2]*Account, link uint64, limit int, heard func(side int, data []byte)) {
	var inbox [2][][]byte
	for side, a := range pair {
		inbox[1-side] = step(a, link, func() {})
	}
	for side := 0; limit > 0 && len(inbox[0])+len(inbox[1]) > 0; side = 1 - side {
		if len(inbox[side]) == 0 {
			continue
		}
		var m Message
		heard(side, inbox[side][0])
		_ = codec.Decode(inbox[side][0], &m)
		inbox[side], limit = inbox[side][1:], limit-1
		inbox[1-side] = append(inbox[1-side], step(pair[side], link, func() { pair[side].Receive(&m) })...)
	}
}

// FuzzMessage gives a side any message, at any point of a join. The
// peer is authenticated, but a bug there must not bring this side down.
func FuzzMessage(f *testing.F) {
	var n uint8
	exchange(diverged(), 1, 100, func(side int, data []byte) {
		f.Add(side == 1, n, data)
		n++
	})
	f.Add(false, n, codec.Append(nil, &Message{Requests: []Request{{ID: 1, UIDs: []mailbox.UID{1}}}, Audit: true, Broken: []mailbox.FolderID{1}}))
	f.Add(true, n, codec.Append(nil, &Message{status: status{Health: merge.Stale}, Report: &merge.Views{}}))

	f.Fuzz(func(t *testing.T, toB bool, after uint8, data []byte) {
		var m Message
		if !decodes(t, data, &m, new(Message)) {
			return
		}
		pair, side := diverged(), map[bool]int{true: 1}[toB]
		exchange(pair, 1, int(after), func(int, []byte) {})
		m.Bodies()
		a := pair[side]
		step(a, 1, func() { a.Receive(&m) })
		step(a, 0, func() {
			for _, folder := range a.Tree() {
				_, _ = a.OpenName(folder.Name)
				a.Index(folder)
			}
		})
		exchange(pair, 2, 20, func(int, []byte) {})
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

func FuzzHeartbeat(f *testing.F) {
	f.Add(codec.Append(nil, &Heartbeat{Asks: 1, Answers: 2, Grants: length, Stalled: 4, Drained: true}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var h Heartbeat
		if !decodes(t, data, &h, new(Heartbeat)) {
			return
		}
		l := linkedAt(time.Minute)
		if l.Hear(time.Minute, h, noLimit); l.Free() > time.Minute+length {
			t.Errorf("%+v got a lease until %v", h, l.Free())
		}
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
