package rig

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// Record is what clients were told. A message is known by its first line.
type Record struct {
	mu    sync.Mutex
	Fates map[Subject]*Fate
	Views map[string][]View
	Texts map[mailbox.ContentID]string
}

type Subject struct{ Account, Name string }

// Fate is what must be true of a message in the end. What got no reply may have happened or not.
type Fate struct {
	Text                        string
	Kept, flagged, Doomed, Gone bool
}

type View struct {
	backend.Status
	Listed []Shown
}

var errDead = errors.New("the server has lost power")

func NameOf(text string) string {
	name, _, _ := strings.Cut(text, "\n")
	return name
}

func (r *Record) Note(account, name string, change func(*Fate)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Fates == nil {
		r.Fates, r.Views, r.Texts = map[Subject]*Fate{}, map[string][]View{}, map[mailbox.ContentID]string{}
	}
	if r.Fates[Subject{account, name}] == nil {
		r.Fates[Subject{account, name}] = &Fate{}
	}
	change(r.Fates[Subject{account, name}])
}

// Heard returns a reply as the client gets it.
func (s *Server) Heard(err error) error {
	if s.Dead.Load() {
		return errDead
	}
	return err
}

// Send delivers a message of about a size. The same name again is a retry.
func (r *Rig) Send(side int, account, name string, size int) error {
	var text string
	r.Note(account, name, func(f *Fate) {
		if f.Text == "" {
			f.Text = name + "\n" + string(bodytest.Noise(size))
			r.Texts[bodytest.ID([]byte(f.Text))] = f.Text
		}
		text = f.Text
	})
	s := r.Sides[side]
	err := s.Heard(Deliver(r.T.Context(), s.Node, account, text))
	r.Note(account, name, func(f *Fate) { f.Kept = f.Kept || err == nil })
	return err
}

// Look reads all of an inbox.
func (r *Rig) Look(side int, account string) (View, error) {
	s := r.Sides[side]
	status, messages, err := Inbox(r.T.Context(), s.Node, account)
	if err = s.Heard(err); err != nil {
		return View{}, err
	}
	for _, m := range messages {
		r.Note(account, NameOf(m.Text), func(f *Fate) { f.Kept = true })
	}
	v := View{status, messages}
	r.Note(account, "", func(*Fate) { r.Views[account] = append(r.Views[account], v) })
	return v, nil
}

func (r *Rig) Read(side int, account string) error {
	_, err := r.Look(side, account)
	return err
}

// ReadWhatIsLeft is look for a client that goes on when a message is taken out of the folder as it asks for it.
func (r *Rig) ReadWhatIsLeft(side int, account string) View {
	r.T.Helper()
	for range 10_000 {
		if v, err := r.Look(side, account); !errors.Is(err, backend.ErrWithdrawn) {
			r.Must(err)
			return v
		}
	}
	r.T.Fatal("mail that can't be read stays in the folder")
	return View{}
}

// List is look for a client that fetches no body.
func (r *Rig) List(side int, account string) (View, error) {
	s := r.Sides[side]
	h := s.Open(account)
	defer h.Close()
	h.Begin()
	status, err := h.Status(r.T.Context(), mailbox.Inbox)
	if err != nil {
		return View{}, err
	}
	changes, err := h.Changes(r.T.Context(), status.Ref, 0, math.MaxInt)
	if err = s.Heard(err); err != nil {
		return View{}, err
	}
	v := View{Status: changes.Status}
	r.Note(account, "", func(*Fate) {
		for _, e := range changes.Entries {
			v.Listed = append(v.Listed, Shown{e, r.Texts[e.Content]})
		}
		r.Views[account] = append(r.Views[account], v)
	})
	return v, nil
}

// Status is one call, where read is several.
func (r *Rig) Status(side int, account string) error {
	h := r.Sides[side].Open(account)
	defer h.Close()
	_, err := h.Status(r.T.Context(), mailbox.Inbox)
	return err
}

// Current lists an inbox, and fails if that lacks mail which a client had been told of before, on either side.
func (r *Rig) Current(side int, account string) error {
	return r.CurrentBut(side, account, func(string) bool { return false })
}

// CurrentBut is Current, but for the mail of some names.
func (r *Rig) CurrentBut(side int, account string, excused func(name string) bool) error {
	due := map[string]bool{}
	r.Note(account, "", func(*Fate) {
		for s, f := range r.Fates {
			if s.Account == account && f.Kept && !f.Doomed && !excused(s.Name) {
				due[s.Name] = true
			}
		}
	})
	v, err := r.List(side, account)
	for _, m := range v.Listed {
		delete(due, NameOf(m.Text))
	}
	if err == nil && len(due) > 0 {
		err = fmt.Errorf("side %d shows %d messages of %s, and lacks %d", side, len(v.Listed), account, len(due))
	}
	return err
}

// Mark sets \Flagged or \Deleted on the messages whose names begin with prefix, and expunges after the latter.
func (r *Rig) Mark(side int, account, prefix, flag string) error {
	v, err := r.Look(side, account)
	if err != nil {
		return err
	}
	return r.markIn(v, side, account, prefix, flag)
}

// markIn is mark for a client that has its view already.
func (r *Rig) markIn(v View, side int, account, prefix, flag string) (err error) {
	chosen := slices.DeleteFunc(slices.Clone(v.Listed), func(m Shown) bool { return !strings.HasPrefix(m.Text, prefix) })
	deletes := flag == mailbox.Deleted
	var uids []mailbox.UID
	for _, m := range chosen {
		uids = append(uids, m.UID)
		r.Note(account, NameOf(m.Text), func(f *Fate) { f.Doomed = f.Doomed || deletes })
	}
	s := r.Sides[side]
	h := s.Open(account)
	defer h.Close()
	if _, err = h.Store(r.T.Context(), v.Ref, uids, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{flag}}); err == nil && deletes {
		err = h.Expunge(r.T.Context(), v.Ref, nil)
	}
	if err = s.Heard(err); err == nil {
		for _, m := range chosen {
			r.Note(account, NameOf(m.Text), func(f *Fate) { f.flagged, f.Gone = f.flagged || !deletes, f.Gone || deletes })
		}
	}
	return err
}

// checkOwnCopies comes before check, whose reads would fetch from the peer any body that a side lacks.
func (r *Rig) checkOwnCopies() (broken []string) {
	for _, account := range r.accounts() {
		for side, s := range r.Sides {
			v, _ := r.List(side, account) // check will meet the error again
			var entries []mailbox.Entry
			for _, m := range v.Listed {
				entries = append(entries, m.Entry)
			}
			h := s.Open(account)
			headers, _, _ := h.RemoteHeaders(r.T.Context(), entries)
			if n := len(headers); n > 0 {
				broken = append(broken, fmt.Sprintf("%s: side %d has caught up, and lacks %d bodies", account, side, n))
			}
			h.Close()
		}
	}
	return broken
}

func (r *Record) accounts() []string {
	accounts := map[string]bool{}
	for s := range r.Fates {
		accounts[s.Account] = true
	}
	return slices.Sorted(maps.Keys(accounts))
}

// Check compares both sides with each other, and with all that clients were told.
func (r *Rig) Check() (broken []string) {
	for _, account := range r.accounts() {
		complain := func(format string, args ...any) { broken = append(broken, account+": "+fmt.Sprintf(format, args...)) }
		final, errA := r.Look(A, account)
		other, errB := r.Look(B, account)
		if err := errors.Join(errA, errB); err != nil {
			complain("can't be read: %v", err)
			continue
		}
		if !reflect.DeepEqual(final, other) {
			complain("the sides differ: %+v, %+v", final.Status, other.Status)
		}
		r.checkMail(account, final, complain)
		for _, earlier := range r.Views[account] {
			checkNumbers(earlier, final, complain)
		}
	}
	return broken
}

func (r *Record) checkMail(account string, final View, complain func(string, ...any)) {
	for s, f := range r.Fates {
		if s.Account != account {
			continue
		}
		copies := slices.DeleteFunc(slices.Clone(final.Listed), func(m Shown) bool { return NameOf(m.Text) != s.Name })
		switch {
		case len(copies) == 0:
			if f.Kept && !f.Doomed {
				complain("%q is lost", s.Name)
			}
		case len(copies) > 1 || f.Gone || copies[0].Text != f.Text:
			complain("%q is doubled, damaged or back from the dead", s.Name)
		case f.flagged && !slices.Contains(copies[0].Flags, mailbox.Flagged):
			complain("%q has lost its flag", s.Name)
		}
	}
}

// checkNumbers asks whether a client that cached the earlier view would come to the final one.
func checkNumbers(earlier, final View, complain func(string, ...any)) {
	if final.Validity > earlier.Validity {
		return
	}
	if final.Validity < earlier.Validity || final.Next < earlier.Next || final.ModSeq < earlier.ModSeq {
		complain("numbers went down from %+v to %+v", earlier.Status, final.Status)
	}
	for _, m := range final.Listed {
		i := slices.IndexFunc(earlier.Listed, func(old Shown) bool { return old.UID == m.UID })
		if m.UID < earlier.Next && (i < 0 || earlier.Listed[i].Text != m.Text) {
			complain("UID %d is new below a UIDNEXT of %d that was shown", m.UID, earlier.Next)
		} else if m.ModSeq <= earlier.ModSeq && (i < 0 || !slices.Equal(earlier.Listed[i].Flags, m.Flags)) {
			complain("UID %d changed below a modseq of %d that was shown", m.UID, earlier.ModSeq)
		}
	}
}

// Renumberings returns the most UIDs that any one message was shown under, less one.
func (r *Record) Renumberings() (most int) {
	for _, views := range r.Views {
		uids := map[mailbox.ID][]mailbox.UID{}
		for _, v := range views {
			for _, m := range v.Listed {
				if !slices.Contains(uids[m.Message], m.UID) {
					most = max(most, len(uids[m.Message]))
					uids[m.Message] = append(uids[m.Message], m.UID)
				}
			}
		}
	}
	return most
}
