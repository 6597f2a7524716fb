package imap

import (
	"errors"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/mail/message"
)

var errUnread = errors.New("a key needs the message's bytes")

// candidate is a message under test.
type candidate struct {
	mailbox.Entry
	// Its summaries, if those have been looked for and found.
	text   message.SearchText
	listed *message.Message
	parsed *message.Message // nil until a key has needed it
	err    error
}

// read applies a test to listed or parsed.
func (c *candidate) read(m *message.Message, test func(*message.Message) (bool, error)) (matches bool) {
	if m == nil {
		c.err = errUnread
	}
	if c.err == nil {
		matches, c.err = test(m)
	}
	return matches
}

// summaryForKey returns the kind of summary that a key can be tested on.
func summaryForKey(k command.Key) backend.SummaryKind {
	switch {
	case k.Kind == command.InEnvelope:
		return searchSummary
	case k.Kind == command.BySentDate, k.Kind == command.InHeader && message.Listed(k.Field):
		return fieldsSummary
	}
	return noSummary
}

// summariesForKey adds the kinds for a key, and for those inside it.
func summariesForKey(kinds []backend.SummaryKind, k command.Key) []backend.SummaryKind {
	if kind := summaryForKey(k); kind != noSummary && !slices.Contains(kinds, kind) {
		kinds = append(kinds, kind)
	}
	for _, inner := range k.Keys {
		kinds = summariesForKey(kinds, inner)
	}
	return kinds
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
	outcomes := make([]outcome, len(entries))
	open := func() (chosen []int) {
		for i, o := range outcomes {
			if o == undecided {
				chosen = append(chosen, i)
			}
		}
		return chosen
	}
	c, keys := new(candidate), countKeys(key)
	for i, e := range entries {
		*c = candidate{Entry: e}
		outcomes[i] = outcomeOf(matches, c)
		if err := s.paceKeys(i, keys); err != nil {
			return nil, err
		}
	}
	lacking, err := s.siftSummaries(entries, open(), key, matches, outcomes)
	if err != nil {
		return nil, err
	}
	err = s.readEach(entries, open(), cost(key) < readsBody, func(e mailbox.Entry, m *message.Message) (string, error) {
		for _, kind := range lacking[e.UID] {
			s.summarizeHeader(kind, e, m)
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

// siftSummaries tests the chosen entries on their summaries, and returns the kinds that each of them lacks.
func (s *session) siftSummaries(entries []mailbox.Entry, chosen []int, key command.Key, matches predicate, outcomes []outcome) (map[mailbox.UID][]backend.SummaryKind, error) {
	kinds := summariesForKey(nil, key)
	if len(kinds) == 0 || len(chosen) == 0 {
		return nil, nil
	}
	some := pick(entries, chosen)
	summaries, err := s.summaries(some, kinds...)
	lacking, c, keys, pace := map[mailbox.UID][]backend.SummaryKind{}, new(candidate), countKeys(key), s.pace
	for n := 0; n < len(some) && err == nil; n++ {
		*c = candidate{Entry: some[n]}
		for _, kind := range kinds {
			switch summary := summaries[kind][n]; {
			case summary == "":
				lacking[c.UID] = append(lacking[c.UID], kind)
			case kind == searchSummary:
				c.text = message.SearchText(summary)
			default:
				c.listed = message.New(pacedBody{strings.NewReader(summary), nil, pace}, int64(len(summary)))
			}
		}
		outcomes[chosen[n]] = outcomeOf(matches, c)
		err = s.paceKeys(n, keys)
	}
	return lacking, err
}

func countKeys(k command.Key) int {
	n := 1
	for _, inner := range k.Keys {
		n += countKeys(inner)
	}
	return n
}

// paceKeys is pace after the ith message of a batch. That costs more than a few keys do, so a short search skips most.
func (s *session) paceKeys(i, keys int) error {
	if i%max(1, 64/keys) != 0 {
		return nil
	}
	return s.pace()
}
