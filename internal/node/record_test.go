package node_test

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

// record is what clients were told. A message is known by its first line.
type record struct {
	mu    sync.Mutex
	fates map[subject]*fate
	views map[string][]view
	texts map[mailbox.ContentID]string
}

type subject struct{ account, name string }

// fate is what must be true of a message in the end. What got no reply may have happened or not.
type fate struct {
	text                        string
	kept, flagged, doomed, gone bool
}

type view struct {
	backend.Status
	messages []shown
}

var errDead = errors.New("the server has lost power")

func nameOf(text string) string {
	name, _, _ := strings.Cut(text, "\n")
	return name
}

func (r *record) note(account, name string, change func(*fate)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.fates == nil {
		r.fates, r.views, r.texts = map[subject]*fate{}, map[string][]view{}, map[mailbox.ContentID]string{}
	}
	if r.fates[subject{account, name}] == nil {
		r.fates[subject{account, name}] = &fate{}
	}
	change(r.fates[subject{account, name}])
}

// heard returns a reply as the client gets it.
func (s *server) heard(err error) error {
	if s.dead.Load() {
		return errDead
	}
	return err
}

// send delivers a message of about a size. The same name again is a retry.
func (r *rig) send(side int, account, name string, size int) error {
	var text string
	r.note(account, name, func(f *fate) {
		if f.text == "" {
			f.text = name + "\n" + string(bodytest.Noise(size))
			r.texts[bodytest.ID([]byte(f.text))] = f.text
		}
		text = f.text
	})
	s := r.sides[side]
	err := s.heard(deliver(r.t.Context(), s.Node, account, text))
	r.note(account, name, func(f *fate) { f.kept = f.kept || err == nil })
	return err
}

// look reads all of an inbox.
func (r *rig) look(side int, account string) (view, error) {
	s := r.sides[side]
	status, messages, err := inbox(r.t.Context(), s.Node, account)
	if err = s.heard(err); err != nil {
		return view{}, err
	}
	for _, m := range messages {
		r.note(account, nameOf(m.text), func(f *fate) { f.kept = true })
	}
	v := view{status, messages}
	r.note(account, "", func(*fate) { r.views[account] = append(r.views[account], v) })
	return v, nil
}

func (r *rig) read(side int, account string) error {
	_, err := r.look(side, account)
	return err
}

// readWhatIsLeft is look for a client that goes on when a message is taken out of the folder as it asks for it.
func (r *rig) readWhatIsLeft(side int, account string) view {
	r.t.Helper()
	for range 10_000 {
		if v, err := r.look(side, account); !errors.Is(err, backend.ErrWithdrawn) {
			r.must(err)
			return v
		}
	}
	r.t.Fatal("mail that can't be read stays in the folder")
	return view{}
}

// list is look for a client that fetches no body.
func (r *rig) list(side int, account string) (view, error) {
	s := r.sides[side]
	h := s.Open(account)
	defer h.Close()
	h.Begin()
	status, err := h.Status(r.t.Context(), mailbox.Inbox)
	if err != nil {
		return view{}, err
	}
	changes, err := h.Changes(r.t.Context(), status.Ref, 0, math.MaxInt)
	if err = s.heard(err); err != nil {
		return view{}, err
	}
	v := view{Status: changes.Status}
	r.note(account, "", func(*fate) {
		for _, e := range changes.Entries {
			v.messages = append(v.messages, shown{e, r.texts[e.Content]})
		}
		r.views[account] = append(r.views[account], v)
	})
	return v, nil
}

// status is one call, where read is several.
func (r *rig) status(side int, account string) error {
	h := r.sides[side].Open(account)
	defer h.Close()
	_, err := h.Status(r.t.Context(), mailbox.Inbox)
	return err
}

// current lists an inbox, and fails if that lacks mail which a client had been told of before, on either side.
func (r *rig) current(side int, account string) error {
	due := map[string]bool{}
	r.note(account, "", func(*fate) {
		for s, f := range r.fates {
			if s.account == account && f.kept && !f.doomed {
				due[s.name] = true
			}
		}
	})
	v, err := r.list(side, account)
	for _, m := range v.messages {
		delete(due, nameOf(m.text))
	}
	if err == nil && len(due) > 0 {
		err = fmt.Errorf("side %d shows %d messages of %s, and lacks %d", side, len(v.messages), account, len(due))
	}
	return err
}

// mark sets \Flagged or \Deleted on the messages whose names begin with prefix, and expunges after the latter.
func (r *rig) mark(side int, account, prefix, flag string) error {
	v, err := r.look(side, account)
	if err != nil {
		return err
	}
	return r.markIn(v, side, account, prefix, flag)
}

// markIn is mark for a client that has its view already.
func (r *rig) markIn(v view, side int, account, prefix, flag string) (err error) {
	chosen := slices.DeleteFunc(slices.Clone(v.messages), func(m shown) bool { return !strings.HasPrefix(m.text, prefix) })
	deletes := flag == mailbox.Deleted
	var uids []mailbox.UID
	for _, m := range chosen {
		uids = append(uids, m.UID)
		r.note(account, nameOf(m.text), func(f *fate) { f.doomed = f.doomed || deletes })
	}
	s := r.sides[side]
	h := s.Open(account)
	defer h.Close()
	if _, err = h.Store(r.t.Context(), v.Ref, uids, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{flag}}); err == nil && deletes {
		err = h.Expunge(r.t.Context(), v.Ref, nil)
	}
	if err = s.heard(err); err == nil {
		for _, m := range chosen {
			r.note(account, nameOf(m.text), func(f *fate) { f.flagged, f.gone = f.flagged || !deletes, f.gone || deletes })
		}
	}
	return err
}

// checkOwnCopies comes before check, whose reads would fetch from the peer any body that a side lacks.
func (r *rig) checkOwnCopies() (broken []string) {
	for _, account := range r.accounts() {
		for side, s := range r.sides {
			v, _ := r.list(side, account) // check will meet the error again
			var entries []mailbox.Entry
			for _, m := range v.messages {
				entries = append(entries, m.Entry)
			}
			h := s.Open(account)
			headers, _ := h.RemoteHeaders(r.t.Context(), entries)
			if n := len(headers); n > 0 {
				broken = append(broken, fmt.Sprintf("%s: side %d has caught up, and lacks %d bodies", account, side, n))
			}
			h.Close()
		}
	}
	return broken
}

func (r *record) accounts() []string {
	accounts := map[string]bool{}
	for s := range r.fates {
		accounts[s.account] = true
	}
	return slices.Sorted(maps.Keys(accounts))
}

// check compares both sides with each other, and with all that clients were told.
func (r *rig) check() (broken []string) {
	for _, account := range r.accounts() {
		complain := func(format string, args ...any) { broken = append(broken, account+": "+fmt.Sprintf(format, args...)) }
		final, errA := r.look(a, account)
		other, errB := r.look(b, account)
		if err := errors.Join(errA, errB); err != nil {
			complain("can't be read: %v", err)
			continue
		}
		if !reflect.DeepEqual(final, other) {
			complain("the sides differ: %+v, %+v", final.Status, other.Status)
		}
		r.checkMail(account, final, complain)
		for _, earlier := range r.views[account] {
			checkNumbers(earlier, final, complain)
		}
	}
	return broken
}

func (r *record) checkMail(account string, final view, complain func(string, ...any)) {
	for s, f := range r.fates {
		if s.account != account {
			continue
		}
		copies := slices.DeleteFunc(slices.Clone(final.messages), func(m shown) bool { return nameOf(m.text) != s.name })
		switch {
		case len(copies) == 0:
			if f.kept && !f.doomed {
				complain("%q is lost", s.name)
			}
		case len(copies) > 1 || f.gone || copies[0].text != f.text:
			complain("%q is doubled, damaged or back from the dead", s.name)
		case f.flagged && !slices.Contains(copies[0].Flags, mailbox.Flagged):
			complain("%q has lost its flag", s.name)
		}
	}
}

// checkNumbers asks whether a client that cached the earlier view would come to the final one.
func checkNumbers(earlier, final view, complain func(string, ...any)) {
	if final.Validity > earlier.Validity {
		return
	}
	if final.Validity < earlier.Validity || final.Next < earlier.Next || final.ModSeq < earlier.ModSeq {
		complain("numbers went down from %+v to %+v", earlier.Status, final.Status)
	}
	for _, m := range final.messages {
		i := slices.IndexFunc(earlier.messages, func(old shown) bool { return old.UID == m.UID })
		if m.UID < earlier.Next && (i < 0 || earlier.messages[i].text != m.text) {
			complain("UID %d is new below a UIDNEXT of %d that was shown", m.UID, earlier.Next)
		} else if m.ModSeq <= earlier.ModSeq && (i < 0 || !slices.Equal(earlier.messages[i].Flags, m.Flags)) {
			complain("UID %d changed below a modseq of %d that was shown", m.UID, earlier.ModSeq)
		}
	}
}

// renumberings returns the most UIDs that any one message was shown under, less one.
func (r *record) renumberings() (most int) {
	for _, views := range r.views {
		uids := map[mailbox.ID][]mailbox.UID{}
		for _, v := range views {
			for _, m := range v.messages {
				if !slices.Contains(uids[m.Message], m.UID) {
					most = max(most, len(uids[m.Message]))
					uids[m.Message] = append(uids[m.Message], m.UID)
				}
			}
		}
	}
	return most
}
