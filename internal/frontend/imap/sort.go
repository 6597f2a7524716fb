package imap

import (
	"cmp"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/message"
)

// SORT and THREAD hold something of every message that they find.
const (
	plainRowMemory = 64
	keyedRowMemory = 400       // about, with the keys of ordinary mail
	maxRowsMemory  = 512 << 20 // for one command, whatever the keys

	errTooManyToSort = no("[LIMIT] Too many messages to sort at once; narrow the search")
)

// findRows is find for a command that puts its hits in order. It passes each to add, with its keys if they are wanted.
func (s *session) findRows(c command.Search, found *hits, keyed bool, add func(*mailbox.Entry, *message.Keys) (memory int)) error {
	var held int64
	var k message.Keys
	found.gather = func(entries []mailbox.Entry) (err error) {
		var keys []string
		if keyed {
			if keys, err = s.keysOf(entries); err != nil {
				return err
			}
		}
		for i := range entries {
			if keyed && !k.Decode(keys[i]) {
				found.uids.Remove(uint32(entries[i].UID))
				found.leftOut = true
				continue
			} else if keyed {
				held += int64(len(keys[i]))
			}
			if !k.HasSent {
				k.Sent = entries[i].Date // RFC 5256, section 2.2
			}
			held += int64(add(&entries[i], &k))
		}
		if held > maxRowsMemory {
			return errTooManyToSort
		}
		s.memory.Try(held) // it can't wait, as it would have to drop all that it has
		return s.pace()
	}
	if keyed {
		return s.find(c, found, keyedRowMemory)
	}
	return s.find(c, found, plainRowMemory)
}

// sortPaced is slices.SortFunc within the share.
func sortPaced[T any](list []T, compare func(a, b T) int, pace func() error) (err error) {
	var comparisons uint
	slices.SortFunc(list, func(a, b T) int {
		if comparisons++; comparisons%4096 == 0 && err == nil {
			err = pace()
		}
		if err != nil {
			return 0 // which ends the sort quickly
		}
		return compare(a, b)
	})
	return err
}

// column is what each of the hits has for one criterion: a number or a text.
type column struct {
	command.Criterion
	numbers []int64
	texts   []string
}

func (c *column) needsKeys() bool { return c.By != "ARRIVAL" && c.By != "SIZE" }

func (c *column) add(e *mailbox.Entry, k *message.Keys) {
	switch c.By {
	case "ARRIVAL":
		c.numbers = append(c.numbers, e.Date)
	case "SIZE":
		c.numbers = append(c.numbers, e.Size)
	case "DATE":
		c.numbers = append(c.numbers, k.Sent)
	case "SUBJECT":
		c.texts = append(c.texts, k.Subject)
	case "FROM":
		c.texts = append(c.texts, k.From)
	case "TO":
		c.texts = append(c.texts, k.To)
	case "CC":
		c.texts = append(c.texts, k.Cc)
	case "DISPLAYFROM":
		c.texts = append(c.texts, k.DisplayFrom)
	case "DISPLAYTO":
		c.texts = append(c.texts, k.DisplayTo)
	}
}

func (c *column) compare(a, b int32) int {
	if c.Reverse {
		a, b = b, a
	}
	if c.numbers != nil {
		return cmp.Compare(c.numbers[a], c.numbers[b])
	}
	return strings.Compare(c.texts[a], c.texts[b])
}

// sort is SORT (RFC 5256, RFC 5267 and RFC 5957).
func (s *session) sort(tag string, c command.Sort, byUID bool) (code string, _ error) {
	columns, keyed := make([]column, len(c.Criteria)), false
	for i := range columns {
		columns[i].Criterion = c.Criteria[i]
		keyed = keyed || columns[i].needsKeys()
	}
	found := new(hits)
	var rows []hit
	var order []int32
	err := s.findRows(c.Search, found, keyed, func(e *mailbox.Entry, k *message.Keys) int {
		rows, order = append(rows, hit{e.UID, e.ModSeq}), append(order, int32(len(rows)))
		for i := range columns {
			columns[i].add(e, k)
		}
		return 32 + 16*len(columns)
	})
	if err == nil {
		err = sortPaced(order, func(a, b int32) int {
			for i := range columns {
				if n := columns[i].compare(a, b); n != 0 {
					return n
				}
			}
			return cmp.Compare(a, b) // even after REVERSE
		}, s.pace)
	}
	if len(order) > 0 {
		found.first, found.last = rows[order[0]], rows[order[len(order)-1]]
	}
	if err := s.settle(c.Search, found, err); err != nil {
		return "", err
	}
	numbers := func(yield func(uint32) bool) {
		for _, row := range order {
			if !yield(s.view.number(rows[row].uid, byUID)) {
				return
			}
		}
	}
	if c.Extended {
		s.writeESearch(tag, c.Search, byUID, found, numbers)
	} else {
		s.writeNumbers("SORT", c.Search, found, numbers)
	}
	return found.code(), nil
}
