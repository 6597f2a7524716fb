package store

import (
	"cmp"
	"encoding/binary"
	"math"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// Bin is an account's line in the list of bins. That is in order of state and age, so expiry reads only the lines that are due.
type Bin struct {
	Account string
	ledger.BinSummary
}

const signBit = 1 << 63

func (b Bin) key() []byte {
	return append(binary.BigEndian.AppendUint64([]byte{meta.BinKey, byte(b.State)}, uint64(b.Age)^signBit), b.Account...)
}

func readBin(it *meta.Iterator) (Bin, error) {
	defer it.Next()
	key := it.Key()
	b := Bin{Account: string(key[10:])}
	b.State, b.Age = ledger.BinState(key[1]), int64(binary.BigEndian.Uint64(key[2:])^signBit)
	err := codec.Decode(it.Value(), &b.Tally)
	return b, err
}

// Retain implements ledger.KV.
func (a *Account) Retain(content mailbox.ContentID, id mailbox.ID, retained bool) {
	if retained {
		a.releases.keep(content, id, true)
		body.Retain(a.writer(), content, a.owner(id))
	} else {
		body.Unretain(a.writer(), content, a.owner(id))
	}
}

// ListBin implements ledger.KV.
func (a *Account) ListBin(was, now ledger.BinSummary) {
	var none ledger.BinSummary
	sameKey := now != none && was.State == now.State && was.Age == now.Age
	if was != none && !sameKey {
		a.check(a.writer().Delete(Bin{a.name, was}.key()))
	}
	if now != none {
		a.check(a.writer().Set(Bin{a.name, now}.key(), codec.Append(nil, &now.Tally)))
	}
	a.binned.add(was, -1)
	a.binned.add(now, +1)
}

// ListBinBehind implements ledger.KV.
func (a *Account) ListBinBehind(listed bool) {
	a.list(append(append([]byte{meta.BinBehindKey, 0}, a.name...), 0), listed)
}

// BinsBehind returns the next page of those accounts. Start after "".
func (s *Store) BinsBehind(afterAccount string) ([]string, error) {
	return s.accountsUnder(meta.BinBehindKey, "", afterAccount)
}

// Bins returns the bins in a state whose first message is from an age or before.
func (s *Store) Bins(state ledger.BinState, through int64) (all []Bin, err error) {
	from := Bin{BinSummary: ledger.BinSummary{State: state, Age: math.MinInt64}}.key()
	to := Bin{"\xff", ledger.BinSummary{State: state, Age: through}}.key()
	for {
		some, err := page(s, from, to, readBin)
		all = append(all, some...)
		if err != nil || len(some) < pageSize {
			return all, err
		}
		from = append(some[len(some)-1].key(), 0)
	}
}

// BinTotals is what all bins have, by their state.
type BinTotals [ledger.BinStates]ledger.Tally

type binTotals struct {
	mu sync.Mutex
	BinTotals
}

func (t *BinTotals) add(b ledger.BinSummary, sign int64) {
	t[b.State].Messages += sign * b.Messages
	t[b.State].Bytes += sign * b.Bytes
}

func (t *binTotals) commit(more BinTotals) {
	if more == (BinTotals{}) { // as in nearly every step
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for state, tally := range more {
		t.add(ledger.BinSummary{Tally: tally, State: ledger.BinState(state)}, +1)
	}
}

// BinTotals is too low for a moment after the start.
func (s *Store) BinTotals() (totals BinTotals) {
	s.bins.mu.Lock()
	defer s.bins.mu.Unlock()
	for state, t := range s.bins.BinTotals {
		totals[state] = ledger.Tally{Messages: max(0, t.Messages), Bytes: max(0, t.Bytes)}
	}
	return totals
}

// countBins adds what was there at the start to the totals.
func (s *Store) countBins(it *meta.Iterator) {
	defer it.Close()
	var found BinTotals
	for it.First(); it.Valid(); {
		b, err := readBin(it)
		if err == nil {
			found.add(b.BinSummary, +1)
		}
	}
	s.bins.commit(found)
}

type unixMicro int64

func (u *unixMicro) Code(c *codec.Coder) { codec.Int(c, 1, u) }

// BinsWholeSince returns since when this disk has kept all deleted mail, or the zero time if it has yet to begin.
func (s *Store) BinsWholeSince() (time.Time, error) {
	var since unixMicro
	_, err := s.read([]byte{meta.BinsWholeKey}, &since)
	if since <= 0 {
		return time.Time{}, err
	}
	return time.UnixMicro(int64(since)), err
}

// SetBinsWholeSince is durable with the next sync.
func (s *Store) SetBinsWholeSince(t time.Time) error {
	if err := cmp.Or(s.Err(), s.Admit()); err != nil {
		return err
	}
	return s.db.Set([]byte{meta.BinsWholeKey}, codec.Append(nil, new(unixMicro(t.UnixMicro()))))
}

var binsOfferedKey = []byte{meta.BinsWholeKey, 'o'}

// BinsOffered reports whether the peer has been told of all the deleted mail that dates from 1.1.0.
func (s *Store) BinsOffered() (bool, error) { return s.read(binsOfferedKey, new(unixMicro)) }

// SetBinsOffered is durable with the next sync.
func (s *Store) SetBinsOffered(offered bool) error {
	if err := cmp.Or(s.Err(), s.Admit()); err != nil {
		return err
	}
	if !offered {
		return s.db.Delete(binsOfferedKey)
	}
	return s.db.Set(binsOfferedKey, codec.Append(nil, new(unixMicro(time.Now().UnixMicro()))))
}
