package offsite

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/backup/target"
	"twinbox.dev/twinbox/internal/storage/snapshot"
	"twinbox.dev/twinbox/internal/storage/store"
)

// A round writes one point of one side. If it fails, the side's trail is as it was.
type round struct {
	*follower
	name          string // of the server, wherever that is
	server, other transfer.Client
	began         time.Time
	needs         map[string]bool // guarded by follower.mu
	renewing      bool            // it has asked for a base that it could do without; likewise

	breaksThen [2]int // as it began

	answer    nextAnswer
	heard     time.Time // when the side's state had been fixed
	base      []*basePart
	baseBytes int64
	live      map[string]packUse // only for a base
	missing   []mailbox.ContentID
}

func (f *follower) takeRound(ctx context.Context, server, other transfer.Client) error {
	r := &round{follower: f, name: server.Address, server: f.Located(server), other: f.Located(other), needs: map[string]bool{}, live: map[string]packUse{}}
	request, first := r.begin()
	defer r.end()
	if first {
		if err := r.stockUp(ctx); err != nil {
			return err
		}
	}
	r.began = time.Now()
	if err := r.ask(ctx, request); err != nil {
		return err
	}
	t, err := r.trail()
	if err != nil {
		return err
	}
	for _, part := range r.answer.Changes {
		if err := r.use(part); err != nil {
			return err
		}
	}
	defer r.reserve(ctx)()
	if err := r.fetchFor(ctx, &t); err != nil {
		return err
	}
	if err := r.write(ctx, t); err != nil {
		return err
	}
	return call(ctx, r.server, tellCopied, copiedReport{time.Since(r.began), r.trouble()}, nil, nil)
}

func (r *round) trouble() node.CopyTrouble {
	const lately = time.Hour // a new machine knows nothing of the last one's points
	r.mu.Lock()
	defer r.mu.Unlock()
	return node.CopyTrouble{UpkeepFails: r.upkeepFails.Load(), DamagedUntil: r.damaged, LacksPeer: time.Since(r.points[r.answer.Side.Peer()].last().at) > lately}
}

// begin also reports whether the target has no point yet. Only one side at a time is renewed, as that may take minutes.
func (r *round) begin() (request nextRequest, first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	busy := false
	for other := range r.rounds {
		busy = busy || other.renewing
	}
	r.rounds[r], r.breaksThen = true, r.breaks
	for side, t := range r.sides {
		if t.breaks != r.breaks[side] {
			continue
		}
		request.Since[side], request.Accounts[side] = t.cursor, t.accounts.stamp
		if t.address == r.name && t.cursor.Tap != 0 && !busy && r.wornOut(t) {
			request.Since[side], r.renewing = snapshot.Cursor{}, true
		}
	}
	return request, len(r.points[0])+len(r.points[1]) == 0
}

func (r *round) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.rounds, r)
	maps.Copy(r.lately, r.needs)
}

// ask gets the side's answer, and stores the parts of a base as they come.
func (r *round) ask(ctx context.Context, request nextRequest) error {
	puts, going := errgroup.WithContext(ctx)
	puts.SetLimit(fewAtOnce)
	err := call(going, r.server, askNext, request, &r.answer, func(data []byte) error {
		var sent sentPart
		_, stranger := r.trail()
		if err := cmp.Or(stranger, decode(data, &sent)); err != nil {
			return err
		}
		part := &basePart{Keys: sent.Keys}
		r.base, r.baseBytes = append(r.base, part), r.baseBytes+int64(len(sent.Part))
		puts.Go(func() (err error) {
			part.Name, err = r.putSealed(going, partsDir, sent.Part)
			return err
		})
		return r.use(sent.Part)
	})
	return cmp.Or(puts.Wait(), err)
}

// trail returns that of the side which has answered, unless it is not one of ours.
func (r *round) trail() (trail, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heard.IsZero() {
		r.heard = time.Now()
	}
	r.pair = cmp.Or(r.pair, r.answer.Pair)
	if r.answer.Pair != r.pair || r.answer.Side != mailbox.A && r.answer.Side != mailbox.B {
		return trail{}, r.errOtherPair()
	}
	r.met = true
	t := &r.sides[r.answer.Side]
	t.address = cmp.Or(t.address, r.name)
	if t.address != r.name {
		return trail{}, refusal{fmt.Errorf("both %s and %s are side %v: give --admin an address of each side", t.address, r.name, r.answer.Side)}
	}
	if t.breaks != r.breaksThen[r.answer.Side] {
		return trail{address: t.address, breaks: r.breaksThen[r.answer.Side]}, nil
	}
	return *t, nil
}

// use notes the bodies that a part uses.
func (r *round) use(part snapshot.Part) error {
	var ids []mailbox.ContentID
	err := part.Uses(func(u snapshot.Use) {
		if !u.Ended {
			ids = append(ids, u.Content)
		}
	})
	r.missing = append(r.missing, r.absent(slices.Compact(ids))...)
	return err
}

// absent returns the bodies that are in no pack. The point needs the others' packs.
func (r *round) absent(ids []mailbox.ContentID) (absent []mailbox.ContentID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		pack, at := r.index.find(id)
		if pack == "" {
			absent = append(absent, id)
			continue
		}
		r.needs[pack] = true
		if r.base != nil {
			r.live[pack] = r.live[pack].with(id, int64(at.length), r.index.packs[at.pack].size)
		}
	}
	return absent
}

func compareIDs(a, b mailbox.ContentID) int { return bytes.Compare(a[:], b[:]) }

func sortedSet(ids []mailbox.ContentID) []mailbox.ContentID {
	slices.SortFunc(ids, compareIDs)
	return slices.Compact(ids)
}

// write ends a round whose bodies are all stored.
func (r *round) write(ctx context.Context, t trail) (err error) {
	a := r.answer
	p, content := point{side: a.Side, at: r.nextTime()}, payload{Label: a.Label}
	if r.base == nil {
		var needs []string
		p.parent, content.Changes, needs = t.extend(p.at, a.Changes, slices.Collect(maps.Keys(r.needs)))
		r.need(needs...)
	} else {
		t.base, t.baseBytes, t.changeBytes, t.recent = p.at, r.baseBytes, 0, recent{after: p.at}
	}
	for _, part := range r.base {
		content.Base = append(content.Base, *part)
	}
	changed := a.Stamp != t.accounts.stamp
	if changed {
		if t.accounts, err = r.putAccounts(ctx, a, t.accounts); err != nil {
			return err
		}
	}
	if changed || !p.parent.Equal(t.last) {
		pieces := slices.Concat(slices.Collect(maps.Values(t.accounts.Pieces))...)
		content.Accounts, t.recent.needs = &t.accounts, slices.Concat(t.recent.needs, pieces)
		r.need(pieces...)
	}
	sealed, err := r.To.Seal(encode(content))
	if err != nil {
		return err
	}
	noAccounts := !a.Lone && len(t.accounts.Pieces) == 0
	if noAccounts {
		r.remind.Do(func() { r.Log.Warn(NoAccounts) })
	}
	dataFormat := store.FormatOf([]byte(a.Label))
	h := header{Format: backup.FormatFor(dataFormat), DataFormat: dataFormat, NoAccounts: noAccounts, Pair: a.Pair, Validity: a.Validity, Recipients: r.To.Names(), Cursor: a.Cursor, Lacking: len(t.lacking), Needs: slices.Sorted(maps.Keys(r.needs))}
	_, hasFile := t.accounts.Pieces[mainFile]
	h.LacksAccountFile = a.Lone && (!hasFile || a.Missing > 0)
	if p.Object, err = r.put(ctx, p.prefix(), encodePoint(h, sealed)); err != nil {
		return err
	}
	t.cursor, t.last = a.Cursor, p.at
	r.commit(p, t)
	return h.errNoAccountFile(p.side) // so that status doesn't vouch for this point
}

// nextTime keeps a side's points in order, whatever a clock has once said.
func (r *round) nextTime() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	latest := slices.MaxFunc([]time.Time{r.heard.Truncate(time.Millisecond), r.points[r.answer.Side].last().at}, time.Time.Compare)
	next := latest.UnixMilli() + 1
	return time.UnixMilli(next + (next+r.parity)%2).UTC()
}

func (r *round) commit(p point, t trail) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.points[p.side], r.sides[p.side] = append(r.points[p.side], p), t
}

func (r *round) need(names ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range names {
		r.needs[name] = true
	}
}

func (f *follower) put(ctx context.Context, prefix string, data []byte) (target.Object, error) {
	o := target.Object{Name: nameFor(prefix, data), Size: int64(len(data)), Written: time.Now()}
	const slow = 2 * time.Minute // the bucket's client retries without a word, for many times as long
	defer time.AfterFunc(slow, func() {
		f.Log.Warn("an upload has yet to finish: check the line, and any proxy", "object", o.Name, "bytes", o.Size, "after", slow)
	}).Stop()
	return o, f.Target.Put(ctx, o.Name, data)
}

// putSealed stores something that the point needs, and returns its name.
func (r *round) putSealed(ctx context.Context, dir string, plain []byte) (string, error) {
	sealed, err := r.To.Seal(plain)
	if err != nil {
		return "", err
	}
	return r.putNeeded(ctx, dir, sealed)
}

func (r *round) putNeeded(ctx context.Context, dir string, data []byte) (string, error) {
	o, err := r.put(ctx, dir+"/", data)
	if err == nil {
		r.need(o.Name)
	}
	return o.Name, err
}
