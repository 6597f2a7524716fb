package imap

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/mail/message"
)

// SORT and THREAD hold something of every message that they find.
const (
	plainRowMemory = 64
	keyedRowMemory = 128       // about, with the keys of ordinary mail
	maxRowsMemory  = 192 << 20 // for one command, whatever the keys; the collector doubles it

	errTooManyToSort = no("[LIMIT] Too many messages to sort at once; narrow the search")
)

// claimRows waits for the memory to hold so many.
func (s *session) claimRows(n uint64, keyed bool) error {
	memory := int64(n) * plainRowMemory
	if keyed {
		memory = int64(n) * keyedRowMemory
	}
	if memory <= freeMemory {
		return nil
	}
	return s.claim(&s.memory, memory+batchSize*entryMemory)
}

var errShortOfMemory = errors.New("the rows take more than was claimed for them")

// withRows runs work that calls eachRow. If its rows outgrow their claim while the account's other
// commands have the rest, it is dropped, and run again once it can have all of the account's memory.
func withRows[T any](s *session, work func() (T, error)) (none T, _ error) {
	if result, err := work(); !errors.Is(err, errShortOfMemory) {
		return result, err
	}
	if err := s.claim(&s.memory, math.MaxInt64); err != nil {
		return none, err
	}
	return work()
}

// eachRow passes add the messages that are still there, in order, with their keys if those are wanted.
// It must copy any text that it keeps, or that would hold all of the message's keys in memory.
func (s *session) eachRow(uids *roaring.Bitmap, keyed bool, add func(*mailbox.Entry, *message.Keys) (memory int)) error {
	s.holdingRows = true
	defer func() { s.holdingRows = false }()
	var held int64
	var k message.Keys
	for batch := range batches(uids, batchSize) {
		entries, err := s.entries(s.view.ref, batch)
		var keys []string
		if err == nil && keyed {
			keys, err = s.keysOf(entries)
		}
		if err != nil {
			return err
		}
		for i := range entries {
			if keyed && !k.Decode(keys[i]) {
				continue
			}
			if !k.HasSent {
				k.Sent = entries[i].Date // RFC 5256, section 2.2
			}
			held += int64(add(&entries[i], &k))
		}
		if held > maxRowsMemory {
			return errTooManyToSort
		}
		if held > freeMemory && !s.memory.Try(held) {
			return errShortOfMemory
		}
	}
	return nil
}

// sortPaced is slices.SortFunc within the allowance.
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

func (c *column) add(e *mailbox.Entry, k *message.Keys) (memory int) {
	switch c.By {
	case "ARRIVAL":
		return c.addNumber(e.Date)
	case "SIZE":
		return c.addNumber(e.Size)
	case "DATE":
		return c.addNumber(k.Sent)
	case "SUBJECT":
		return c.addText(k.Subject)
	case "FROM":
		return c.addText(k.From)
	case "TO":
		return c.addText(k.To)
	case "CC":
		return c.addText(k.Cc)
	case "DISPLAYFROM":
		return c.addText(k.DisplayFrom)
	}
	return c.addText(k.DisplayTo)
}

func (c *column) addNumber(n int64) (memory int) {
	c.numbers = append(c.numbers, n)
	return 16
}

func (c *column) addText(text string) (memory int) {
	c.texts = append(c.texts, strings.Clone(text))
	return 32 + len(text)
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

// table has a row for each of some messages.
type table struct {
	uids    []mailbox.UID
	columns []column
	keyed   bool // a column needs more than the entries
}

func newTable(criteria []command.Criterion) *table {
	t := new(table)
	for _, c := range criteria {
		t.columns, t.keyed = append(t.columns, column{Criterion: c}), t.keyed || c.By != "ARRIVAL" && c.By != "SIZE"
	}
	return t
}

func (t *table) add(e *mailbox.Entry, k *message.Keys) (memory int) {
	t.uids = append(t.uids, e.UID)
	for i := range t.columns {
		memory += t.columns[i].add(e, k)
	}
	return 16 + memory
}

func (t *table) compare(a, b int32) int {
	for i := range t.columns {
		if n := t.columns[i].compare(a, b); n != 0 {
			return n
		}
	}
	return cmp.Compare(t.uids[a], t.uids[b]) // even after REVERSE
}

// sortAfresh returns those of the messages that are still there, in order.
func (s *session) sortAfresh(uids *roaring.Bitmap, criteria []command.Criterion) ([]mailbox.UID, error) {
	t := newTable(criteria)
	if err := s.claimRows(uids.GetCardinality(), t.keyed); err != nil {
		return nil, err
	}
	if err := s.eachRow(uids, t.keyed, t.add); err != nil {
		return nil, err
	}
	rows, sorted := make([]int32, len(t.uids)), make([]mailbox.UID, len(t.uids))
	for i := range rows {
		rows[i] = int32(i)
	}
	err := sortPaced(rows, t.compare, s.pace)
	for i, row := range rows {
		sorted[i] = t.uids[row]
	}
	return sorted, err
}

// sort is SORT (RFC 5256, RFC 5267 and RFC 5957).
func (s *session) sort(tag string, c command.Sort, byUID bool) (code string, _ error) {
	found := new(hits)
	sorted, err := s.findSorted(c, found)
	if err := s.settle(c.Search, found, err); err != nil {
		return "", err
	}
	numbers := func(yield func(uint32) bool) {
		for _, uid := range sorted {
			if !yield(s.view.number(uid, byUID)) {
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

// findSorted is find, after which the first and the last hit are those of the sorted order.
func (s *session) findSorted(c command.Sort, found *hits) ([]mailbox.UID, error) {
	if err := s.find(c.Search, found); err != nil {
		return nil, err
	}
	sorted, err := withRows(s, func() ([]mailbox.UID, error) { return s.inOrder(&found.uids, c.Criteria) })
	if err != nil {
		return nil, err
	}
	if uint64(len(sorted)) < found.uids.GetCardinality() {
		found.uids.And(bitmapOf(sorted))
		found.leftOut = true
	}
	if len(sorted) == 0 || !c.Min && !c.Max {
		return sorted, nil
	}
	found.first, found.last = hit{uid: sorted[0]}, hit{uid: sorted[len(sorted)-1]}
	return sorted, s.eachEntry(s.view.ref, bitmapOf([]mailbox.UID{found.first.uid, found.last.uid}), func(e mailbox.Entry) error {
		for _, end := range [...]*hit{&found.first, &found.last} {
			if end.uid == e.UID {
				end.modSeq = e.ModSeq
			}
		}
		return nil
	})
}
