package imap

import (
	"errors"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/message"
)

var errUnread = errors.New("a key needs the message's bytes")

// candidate is a message under test.
type candidate struct {
	mailbox.Entry
	listed *message.Message // its summary of listed fields, if that has been looked for and found
	parsed *message.Message // nil until a key has needed it
	err    error
}

// read applies a test to the message's bytes, or to its listed fields if those will do.
func (c *candidate) read(test func(*message.Message) (bool, error), listedWillDo bool) (matches bool) {
	m := c.parsed
	if m == nil && listedWillDo {
		m = c.listed
	}
	if m == nil {
		c.err = errUnread
	}
	if c.err == nil {
		matches, c.err = test(m)
	}
	return matches
}

// isListed reports whether a key, or one inside it, can be tested on a message's listed fields.
func isListed(k command.Key) bool {
	switch k.Kind {
	case command.InEnvelope, command.BySentDate:
		return true
	case command.InHeader:
		return message.Listed(k.Field)
	}
	return slices.ContainsFunc(k.Keys, isListed)
}

// outcome is how far the test of one message has got.
type outcome uint8

const (
	undecided outcome = iota
	matched
	differs
)

func outcomeOf(matches predicate, c *candidate) outcome {
	switch found := matches(c); {
	case c.err != nil:
		return undecided
	case found:
		return matched
	}
	return differs
}

// sift returns the entries that match. It decides what it can from the entries, then from summaries, and reads the rest.
func (s *session) sift(entries []mailbox.Entry, key command.Key, matches predicate, found *hits) ([]mailbox.Entry, error) {
	if len(key.Keys) == 1 && key.Keys[0].Kind == command.And && len(key.Keys[0].Keys) == 0 { // ALL
		return entries, nil
	}
	outcomes := make([]outcome, len(entries))
	open := func() (chosen []int) {
		for i, o := range outcomes {
			if o == undecided {
				chosen = append(chosen, i)
			}
		}
		return chosen
	}
	c := new(candidate)
	for i, e := range entries {
		*c = candidate{Entry: e}
		outcomes[i] = outcomeOf(matches, c)
		if err := s.pace(); err != nil {
			return nil, err
		}
	}
	var lacksSummary map[mailbox.UID]bool
	if chosen := open(); len(chosen) > 0 && isListed(key) {
		var err error
		if lacksSummary, err = s.siftListed(entries, chosen, matches, outcomes); err != nil {
			return nil, err
		}
	}
	err := s.readEach(entries, open(), cost(key) < readsBody, func(e mailbox.Entry, m *message.Message) (string, error) {
		if lacksSummary[e.UID] {
			s.summarizeFields(e, m)
		}
		c := candidate{Entry: e, parsed: m}
		return string(rune(outcomeOf(matches, &c))), c.err
	}, func(i int, answer string) { outcomes[i] = outcome(answer[0]) })
	if err != nil {
		return nil, err
	}
	kept := entries[:0]
	for i, e := range entries {
		if found.leftOut = found.leftOut || outcomes[i] == undecided; outcomes[i] == matched {
			kept = append(kept, e)
		}
	}
	return kept, s.ctx.Err()
}

// siftListed tests the chosen entries on their summaries, and returns the UIDs of those that have none.
func (s *session) siftListed(entries []mailbox.Entry, chosen []int, matches predicate, outcomes []outcome) (map[mailbox.UID]bool, error) {
	some := make([]mailbox.Entry, len(chosen))
	for n, i := range chosen {
		some[n] = entries[i]
	}
	summaries, err := s.summaries(some, fieldsSummary)
	lacking, c, pace := map[mailbox.UID]bool{}, new(candidate), s.pace
	for n, fields := range summaries[fieldsSummary] {
		if fields == "" {
			lacking[some[n].UID] = true
			continue
		}
		*c = candidate{Entry: some[n], listed: message.New(pacedBody{strings.NewReader(fields), nil, pace}, int64(len(fields)))}
		outcomes[chosen[n]] = outcomeOf(matches, c)
	}
	return lacking, err
}
