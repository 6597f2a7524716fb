package directory

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A pair's record of its machines lies beside its public keys, as etcd's roles let it write only there what routers can read.
// Its sides' reports lie among its witness's keys, which nobody follows. Package seating has the rules.

// ErrNotSeated is for a machine that would write in its side's name.
var ErrNotSeated = errors.New("the pair's record does not name this machine")

// answerPatience is how long Vacate waits for the other side's report.
const answerPatience = 10 * time.Second

func recordName(pair string) string { return pair + "/record" }

func holdsPath(pair string, side mailbox.Side) string {
	return witnessKey + pair + "/holds/" + side.String()
}

// storedRecord is the value at recordName.
type storedRecord struct {
	seating.Record
	// Began is the directory's revision when the term began, or 0 if it was written back.
	Began int64 `json:"began"`
	// Asked is its revision when a command last asked for a report. The sides look at theirs whenever the value changes.
	Asked int64 `json:"asked,omitempty"`
}

func (r storedRecord) isDoubted(now int64) bool {
	return r.Term != 0 && (r.Began == 0 || now-r.Began >= restoreJump)
}

// decodeRecord takes a damaged record for none, so that a side writes its own back. Routers pass the addresses on.
func decodeRecord(value []byte) (r storedRecord) {
	if json.Unmarshal(value, &r) != nil || len(r.Former) > seating.MaxFormer || r.Term == 0 || !isSeat(r.Seats[0]) || !isSeat(r.Seats[1]) {
		return storedRecord{}
	}
	return r
}

func isSeat(s seating.Seat) bool {
	at := s.Services
	whole := at == Side{} || at.IMAP != "" && at.LMTP != "" && at.Admin != ""
	return whole && (s.Host == "" || config.IsHost(s.Host)) && !slices.ContainsFunc([]string{s.Link, at.IMAP, at.LMTP, at.Admin, at.POP3, at.Sieve, at.SASL}, func(address string) bool {
		host, port, _ := net.SplitHostPort(address)
		n, err := strconv.ParseUint(port, 10, 16)
		return address != "" && (err != nil || n == 0 || !config.IsHost(host))
	})
}

// seated returns a pair with the addresses that its machines have registered, in place of the operator's.
func (p Pair) seated(r seating.Record) Pair {
	for side := range mailbox.Side(2) {
		if at := r.Seats[side].Services; at.Admin != "" {
			p.Sides[side] = at
		}
		p.Vacant[side] = r.Awaits(side)
	}
	return p
}

// seatAll is seated for any number.
func seatAll(ctx context.Context, c *Client, pairs []Pair) error {
	for some := range slices.Chunk(pairs, maxOps) {
		var gets []etcd.Op
		for _, p := range some {
			gets = append(gets, etcd.OpGet(publicKey+recordName(p.Name)))
		}
		r, err := c.txn(ctx, nil, gets)
		if err != nil {
			return err
		}
		for i, got := range r.Responses {
			for _, kv := range got.GetResponseRange().Kvs {
				some[i] = some[i].seated(decodeRecord(kv.Value).Record)
			}
		}
	}
	return nil
}

func (k *Keyring) seated(p Pair) Pair {
	value, _ := k.copy.get(recordName(p.Name))
	return p.seated(decodeRecord([]byte(value)).Record)
}

// Seats is the directory as the keeper of one pair's record.
type Seats struct {
	Client *Client
	Pair   string
}

// Reading is an entry as it was at one moment.
type Reading struct {
	seating.Entry
	Listed bool    // the pair has been added
	Aging  [2]bool // that report must be written again, before it looks like one from before a restore

	stored       storedRecord
	written, now int64 // the record's revision, and the directory's
}

// Read is linearizable.
func (s Seats) Read(ctx context.Context) (r Reading, _ error) {
	got, err := s.Client.txn(ctx, nil, []etcd.Op{etcd.OpGet(holdsPath(s.Pair, mailbox.A)), etcd.OpGet(holdsPath(s.Pair, mailbox.B)),
		etcd.OpGet(publicKey + recordName(s.Pair)), etcd.OpGet(pairKey+s.Pair, etcd.WithCountOnly())})
	if err != nil {
		return r, err
	}
	r.now, r.Listed = got.Header.Revision, got.Responses[3].GetResponseRange().Count > 0
	for _, kv := range got.Responses[2].GetResponseRange().Kvs {
		r.stored, r.written = decodeRecord(kv.Value), kv.ModRevision
	}
	r.Record = r.stored.Record
	r.Doubted = r.stored.isDoubted(r.now)
	for side := range r.Reports {
		for _, kv := range got.Responses[side].GetResponseRange().Kvs {
			if r.Aging[side] = r.now-kv.ModRevision >= restoreJump/2; r.now-kv.ModRevision >= restoreJump || json.Unmarshal(kv.Value, &r.Reports[side]) != nil {
				r.Reports[side] = seating.Report{}
			}
		}
	}
	return r, nil
}

// A Guard makes a write fail with ErrConflict, if a pair's record has changed since it was read.
type Guard struct{ holds etcd.Cmp }

func (s Seats) guard(r Reading) Guard {
	return Guard{unchanged(publicKey+recordName(s.Pair), r.written)}
}

// guarded does some operations if all guards hold.
func guarded(ctx context.Context, c *Client, guards []Guard, ops ...etcd.Op) (*etcd.TxnResponse, error) {
	var conditions []etcd.Cmp
	for _, g := range guards {
		conditions = append(conditions, g.holds)
	}
	r, err := c.txn(ctx, conditions, ops)
	if err == nil && !r.Succeeded {
		err = ErrConflict
	}
	return r, err
}

func (s Seats) write(ctx context.Context, r Reading, ops ...etcd.Op) error {
	_, err := guarded(ctx, s.Client, []Guard{s.guard(r), {present(pairKey + s.Pair)}}, ops...)
	return err
}

func (s Seats) put(r storedRecord) etcd.Op {
	return etcd.OpPut(publicKey+recordName(s.Pair), encode(r))
}

// Swap replaces the record that was read, or fails with ErrConflict. The duty says what becomes of a doubt.
func (s Seats) Swap(ctx context.Context, r Reading, duty seating.Duty, next seating.Record) error {
	if !isSeat(next.Seats[0]) || !isSeat(next.Seats[1]) {
		return fmt.Errorf("pair %s: a machine's host or address is malformed", s.Pair)
	}
	return s.write(ctx, r, s.put(r.successor(duty, next)))
}

func (r Reading) successor(duty seating.Duty, next seating.Record) storedRecord {
	stored := storedRecord{Record: next}
	switch duty {
	case seating.ToBegin:
		stored.Began = r.now
	case seating.ToRegister:
		stored.Began = r.stored.Began
	}
	return stored
}

// Report stores a side's, or fails with ErrConflict.
func (s Seats) Report(ctx context.Context, r Reading, side mailbox.Side, report seating.Report) error {
	return s.write(ctx, r, etcd.OpPut(holdsPath(s.Pair, side), encode(report)))
}

// AskIfLinked takes that out of a side's report, and has it look at the report again. If it is alive, it then puts that back.
func (s Seats) AskIfLinked(ctx context.Context, r Reading, side mailbox.Side) error {
	r.stored.Asked, r.Reports[side].Linked = r.now, false
	return s.write(ctx, r, s.put(r.stored), etcd.OpPut(holdsPath(s.Pair, side), encode(r.Reports[side])))
}

// Speak has a machine write in its side's name, if it may.
func (s Seats) Speak(ctx context.Context, m seating.Member, write func(Guard) error) error {
	for {
		r, err := s.Read(ctx)
		if err != nil {
			return err
		}
		if !m.Speaks(r.Record) {
			return ErrNotSeated
		}
		if err := write(s.guard(r)); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// Vacate makes a side's machine former, and keeps its seat for a host, unless that is "".
// The other side must report anew, as its last word may be a dead machine's.
func (s Seats) Vacate(ctx context.Context, side mailbox.Side, host string) error {
	first, err := s.Read(ctx)
	if err != nil {
		return err
	}
	if _, err := first.Vacate(side, host); errors.Is(err, seating.ErrNoRecord) || errors.Is(err, seating.ErrNoOther) {
		return err
	}
	asked := false
	for r, until := first, time.Now().Add(answerPatience); r.SameTerm(first.Record); {
		next, refusal := r.Vacate(side, host)
		switch {
		case !asked:
			r.stored.Asked = r.now
			err = s.write(ctx, r, s.put(r.stored), etcd.OpDelete(holdsPath(s.Pair, side.Peer())))
			asked = err == nil
		case refusal == nil:
			if err = s.Swap(ctx, r, seating.ToBegin, next); err == nil {
				return nil
			}
		case r.Reported(side.Peer()) && !r.Reports[side.Peer()].Sound, time.Now().After(until), !sleep.For(ctx, 50*time.Millisecond):
			return refusal
		}
		if err != nil && !errors.Is(err, ErrConflict) {
			return err
		}
		if r, err = s.Read(ctx); err != nil {
			return err
		}
	}
	return fmt.Errorf("pair %s: %w", s.Pair, ErrConflict)
}

// Overrule is Vacate with no word from any machine. Each restore raises the directory's revision above all earlier ones, and so above all terms.
func (s Seats) Overrule(ctx context.Context, hosts map[mailbox.Side]string) error {
	r, err := s.Read(ctx)
	if err != nil {
		return err
	}
	var least uint64
	if r.Doubted || r.Term == 0 {
		least = uint64(r.now)
	}
	next, err := r.Overrule(hosts, least)
	if err != nil {
		return err
	}
	if r.Hosted && !next.Hosted {
		return s.write(ctx, r, s.put(r.successor(seating.ToBegin, next)), etcd.OpDelete(orderKey+s.Pair))
	}
	return s.Swap(ctx, r, seating.ToBegin, next)
}

// forgetAddresses takes registered addresses out of the record, where the operator has given others. A server that runs registers its own again.
func (s Seats) forgetAddresses(ctx context.Context, given [2]Side) error {
	for {
		r, err := s.Read(ctx)
		if err != nil {
			return err
		}
		next := r.Record
		for side, seat := range next.Seats {
			if seat.Services.Admin != "" && seat.Services != given[side] {
				next.Seats[side] = seating.Seat{Machine: seat.Machine}
			}
		}
		if next.Equal(r.Record) {
			return nil
		}
		if err := s.Swap(ctx, r, seating.ToRegister, next); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// SeatNews changes whenever a side has to read its pair's entry again.
type SeatNews struct {
	// Follows says that the directory is there, and is the one that the side's copy came from.
	Follows bool

	record string
	listed bool
	era    int64 // changes with each restore, and before a report is too old
}

// SeatNews comes from the copies. The channel is closed when it may have changed, other than by the pair's being added.
func (s *Portion) SeatNews(k *Keyring) (news SeatNews, changed <-chan struct{}) {
	_, news.listed = k.pairs.get(s.pair)
	k.copy.mu.RLock()
	news.record, news.era, changed = k.copy.entries[recordName(s.pair)], k.copy.revision/(restoreJump/4), k.copy.changed
	k.copy.mu.RUnlock()
	s.copy.mu.RLock()
	defer s.copy.mu.RUnlock()
	if news.Follows = s.copy.following; !news.Follows {
		changed = s.copy.changed
	}
	return news, changed
}
