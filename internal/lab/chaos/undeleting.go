package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

// Undeleting adds an account whose mail is deleted on both sides, while operators on both bring back what went last, even
// when the sides are apart. No message may be there twice, or come back unasked. A last `twinbox undelete` must bring back all.
type Undeleting struct {
	extra
	deletions map[string][]attempt // by message
	returns   map[string][]attempt // the runs that said they had brought it back
	brokenOff []attempt            // those that may have brought back any

	before   history.Survey // the last run
	repeated int            // how many messages a run after that one brought back
}

// NewUndeleting returns it.
func NewUndeleting() *Undeleting {
	return &Undeleting{extra: newExtra(), deletions: map[string][]attempt{}, returns: map[string][]attempt{}}
}

// Users implements Extra.
func (*Undeleting) Users() int { return 1 }

func (u *Undeleting) start(ctx context.Context, l *Lab, first int, traffic Traffic) (stop func(), _ error) {
	u.account = pair.User(first)
	every, stop := u.work(ctx, l, traffic)
	for i, side := range history.Sides() {
		every(3*traffic.Pace, uint64(30+i), func(r *rand.Rand) { _ = u.deleteSome(l, side, r) })
		every(20*traffic.Pace, uint64(32+i), func(r *rand.Rand) {
			_, _ = u.undelete(ctx, l, side, "--deleted-since", pick(r, []string{"300ms", "1s", "5s"}), pick(r, []string{"--alone", "--alone=false"}))
		})
	}
	return stop, nil
}

// deleteSome expunges the first few messages, so both sides often take the same.
func (u *Undeleting) deleteSome(l *Lab, side history.Side, r *rand.Rand) error {
	return as(l.Server(side), u.account, func(c *client.IMAP) error {
		a := attempt{Span: history.Span{Start: l.Now()}, side: side}
		messages, uids, err := firstFew(c, Inbox, r)
		if err != nil || len(messages) == 0 {
			return err
		}
		marked, err := c.Do(`UID STORE %s +FLAGS (\Deleted)`, uids)
		if err == nil {
			_, err = c.Do("UID EXPUNGE %s", uids)
		}
		a.End = l.Now()
		u.mu.Lock()
		defer u.mu.Unlock()
		for _, m := range messages { // an OK is no word on a UID that had gone
			a.acked = err == nil && slices.ContainsFunc(marked.Messages(), func(told client.Message) bool { return told.UID == m.UID })
			u.deletions[nameOf(m.Body)] = append(u.deletions[nameOf(m.Body)], a)
		}
		return err
	})
}

// undelete runs the command, and returns how many messages it has named.
func (u *Undeleting) undelete(ctx context.Context, l *Lab, side history.Side, flags ...string) (n int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, history.ConvergeLimit)
	defer cancel()
	a := attempt{Span: history.Span{Start: l.Now()}, side: side}
	out, err := l.Server(side).Command(ctx, append([]string{"undelete", "--json", u.account}, flags...)...)
	a.End, a.acked = l.Now(), err == nil
	u.mu.Lock()
	defer u.mu.Unlock()
	for line := range bytes.Lines(out) {
		var m struct {
			ID string `json:"message_id"`
		}
		if json.Unmarshal(line, &m) == nil {
			name := nameOf([]byte("Message-ID: " + m.ID))
			u.returns[name], n = append(u.returns[name], a), n+1
		}
	}
	if err == nil {
		return n, nil
	}
	if !bytes.Contains(out, []byte("--alone")) && !bytes.Contains(out, []byte("connection refused")) {
		u.brokenOff = append(u.brokenOff, a)
	}
	return n, fmt.Errorf("twinbox undelete: %w: %s", err, out[max(0, len(out)-1000):])
}

func (u *Undeleting) finish(ctx context.Context, l *Lab) error {
	survey := func() error { return u.surveyBoth(ctx, l, "deleted mail", u.account, Inbox) }
	if err := survey(); err != nil {
		return err
	}
	before := u.found[history.A]
	// It fails if it knows of a message whose body was lost or damaged. The check says whether that can be.
	_, _ = u.undelete(ctx, l, history.A)
	if err := u.awaitSafe(ctx, l); err != nil {
		return err
	}
	u.repeated, _ = u.undelete(ctx, l, history.B)
	u.before = before
	return survey()
}

func copiesIn(inbox history.Survey) map[string]int {
	copies := map[string]int{}
	for _, e := range inbox[Inbox].Entries {
		copies[e.Message]++
	}
	return copies
}

// check holds what finish has found to docs/runbook/undelete.md.
func (u *Undeleting) check(faults []history.Event) (problems error) {
	if u.before == nil {
		return nil
	}
	if u.repeated > 0 {
		problems = fmt.Errorf("deleted mail: a second undelete brought back %d messages", u.repeated)
	}
	before, after := copiesIn(u.before), copiesIn(u.found[history.A])
	var returns, gone int
	for name, attempts := range u.attempts {
		var fault string
		switch returns += len(u.returns[name]); {
		case max(before[name], after[name]) > 1:
			fault = "is there twice"
		case before[name] > 0 && u.mustBeGone(name, faults):
			fault = "has come back unasked"
		case after[name] > 0:
		case u.mayLose(attempts, faults) || u.mayBeUnkept(name, faults):
			gone++
		default:
			fault = "can't be brought back"
		}
		if fault != "" {
			problems = errors.Join(problems, fmt.Errorf("deleted mail: message %s %s, after %v, the deletions %v and the returns %v",
				name, fault, attempts, u.deletions[name], u.returns[name]))
		}
	}
	u.summary = fmt.Sprintf("deleted mail: %d delivered, %d deleted, %d returns, %d only on disks that were lost, damaged or full",
		len(u.attempts), len(u.deletions), returns, gone)
	return problems
}

// mustBeGone reports whether a deletion that no fault can have undone came after all that may have brought the message.
func (u *Undeleting) mustBeGone(name string, faults []history.Event) bool {
	return slices.ContainsFunc(u.deletions[name], func(d attempt) bool {
		mayFollow := func(a attempt) bool { return !u.safeBetween(a.End, d.Start) }
		return d.acked && !u.onLostDisk(d, faults) && !slices.ContainsFunc(slices.Concat(u.returns[name], u.brokenOff), mayFollow)
	})
}

// mayBeUnkept reports whether every side that is sure to have kept a deleted message has had trouble with its disk since.
func (u *Undeleting) mayBeUnkept(name string, faults []history.Event) bool {
	arrivals := slices.Concat(u.attempts[name], u.returns[name], u.brokenOff)
	return slices.ContainsFunc(u.deletions[name], func(d attempt) bool {
		mayBeUncrossed := slices.ContainsFunc(arrivals, func(a attempt) bool { return a.Start < d.End && !u.safeBetween(a.End, d.Start) })
		harmed := func(side history.Side) bool {
			return slices.ContainsFunc(faults, func(f history.Event) bool { return f.Side == side && u.harms(f, u.attempts[name][0], d) })
		}
		if mayBeUncrossed {
			return harmed(history.A) || harmed(history.B)
		}
		return harmed(history.A) && harmed(history.B)
	})
}

// harms reports whether a fault may have cost its side a message that was delivered and deleted.
func (u *Undeleting) harms(f history.Event, delivery, deletion attempt) bool {
	switch f.Fault {
	case history.LoseDisk, history.BadMetadata, history.BadDisk:
		return !f.Hung && !u.safeBetween(f.End, deletion.Start)
	case history.Damage: // it may not have been found while the message was there
		return delivery.Start < f.End
	}
	return false
}
