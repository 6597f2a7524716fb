package imap

import (
	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/mail/message"
)

const (
	// mostInquiries is how many of a search's keys the index is asked about. There may be thousands, and each answer is a bitmap.
	mostInquiries = 32
	// Asking costs a step for each of the folder's messages, and so many steps cost as much as reading one.
	stepsForMessage = 2048
)

// exclusions has, for some of a search's keys, the UIDs that the search index has ruled out.
type exclusions map[textKey]*roaring.Bitmap

type textKey struct {
	kind        command.KeyKind
	field, text string
}

func textKeyOf(k command.Key) textKey { return textKey{k.Kind, k.Field, k.Text} }

// askIndex returns the exclusions for a search among so many candidates.
func (s *session) askIndex(c command.Search, candidates uint64) (exclusions, error) {
	terms, all := map[textKey]message.Term{}, uint64(s.view.count())
	addTerms(terms, c.Key, c.Charset)
	if len(terms) == 0 || candidates <= all/stepsForMessage {
		return nil, nil
	}
	index := exclusions{}
	err := s.parsingMessages(func() error { // which bounds the files that the account has open
		for k, term := range terms {
			index[k] = s.account.RuledOut(s.ctx, s.view.ref, backend.Inquiry{Term: term, Turn: s.turn.PacedBy(s.pace)})
			if err := s.pace(); err != nil {
				return err
			}
		}
		return nil
	})
	return index, err
}

// addTerms adds those of a key, and of the keys inside it.
func addTerms(terms map[textKey]message.Term, k command.Key, charset string) {
	for _, inner := range k.Keys {
		addTerms(terms, inner, charset)
	}
	if k.Text == "" || len(terms) == mostInquiries {
		return
	}
	text, err := message.Decode(charset, k.Text)
	if err != nil {
		return // compile reports it
	}
	switch pattern := message.NewPattern(text); k.Kind {
	case command.InEnvelope, command.InHeader:
		terms[textKeyOf(k)] = pattern.InField(k.Field)
	case command.InBody:
		terms[textKeyOf(k)] = pattern.InBody()
	case command.InText:
		terms[textKeyOf(k)] = pattern.InText()
	}
}

// ruledOut returns the UIDs that can't match a key, whatever their entries say.
func (x exclusions) ruledOut(k command.Key) *roaring.Bitmap {
	if uids := x[textKeyOf(k)]; uids != nil {
		return uids
	}
	uids := roaring.New()
	if len(x) == 0 || k.Kind == command.Not {
		return uids
	}
	for i, inner := range k.Keys {
		if k.Kind == command.Or && i > 0 {
			uids.And(x.ruledOut(inner))
		} else {
			uids.Or(x.ruledOut(inner))
		}
	}
	return uids
}
