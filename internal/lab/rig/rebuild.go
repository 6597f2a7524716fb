package rig

import (
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// SaveDraft appends to u0's inbox. Unlike a delivery's, the tombstone of such a message is pruned at once.
func SaveDraft(r *Rig, name string) {
	r.T.Helper()
	body, err := r.Sides[A].Receive(r.T.Context(), strings.NewReader(name+"\n"))
	r.Must(err)
	defer body.Release()
	h := r.Sides[A].Open("u0")
	defer h.Close()
	_, err = h.Append(r.T.Context(), mailbox.Inbox, mailbox.Quota{}, backend.NewMessage{Body: body})
	r.Must(err)
	r.Settle()
}

func ExpectDrafts(r *Rig, when string, want ...string) {
	r.T.Helper()
	for side := range r.Sides {
		_, messages, err := Inbox(r.T.Context(), r.Sides[side].Node, "u0")
		r.Must(err)
		var got []string
		for _, m := range messages {
			got = append(got, NameOf(m.Text))
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			r.T.Errorf("%s, side %d has %q, want %q", when, side, got, want)
		}
	}
}

func PutBack(r *Rig, side int, disk *vfs.MemFS) {
	r.T.Helper()
	r.Restore(side, disk)
	r.Start(side)
	r.AwaitLink()
	r.Settle()
}

func ExpectGaps(r *Rig, when string, want int) {
	r.T.Helper()
	for side, s := range r.Sides {
		if gaps := s.Gaps(); len(gaps) != want {
			r.T.Errorf("%s, side %d knows of the gaps %v, want %d", when, side, gaps, want)
		}
	}
}

func (r *Rig) AwaitClearWitness(side int) {
	r.T.Helper()
	r.Await("a clear witness", func() bool { return r.Sides[side].Disk().Clear })
}

// Admit waits until a side turns a machine away, and then lets that in.
func (r *Rig) Admit(host int) {
	r.T.Helper()
	r.Await("a machine to be refused", func() bool { return len(r.Sides[host].Refused()) == 1 })
	r.Must(r.Sides[host].AdmitMachine(r.Sides[host].Refused()[0].Machine))
}
