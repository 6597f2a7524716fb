package repair

import (
	"cmp"
	"context"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

const (
	scrubAccountCost = 64 << 10        // what the work counts for an account, in bytes,
	scrubMessageCost = 128             // and for each of its messages
	scrubSaveEvery   = 5 * time.Second // a crash repeats no more than this
	scrubWhole       = 1_000_000       // store.Scrub's Done at the end
)

type scrubStage int

const (
	readingTables scrubStage = iota
	comparingAccounts
	readingIndex
	readingBodies
	scrubStages
)

// A scrubPass goes once through all that is on this disk, from a place on.
type scrubPass struct {
	r    *Repairer
	kind store.ScrubKind
	at   store.Scrub
	pace *scrubPace // nil for full speed

	work     [scrubStages]int64 // an estimate, in bytes
	compared int64              // the part of the accounts' that is done
	saved    time.Time
}

func accountCost(q store.Queued) int64 { return scrubAccountCost + q.Changes*scrubMessageCost }

func (p *scrubPass) run(ctx context.Context) (Findings, error) {
	p.saved = time.Now()
	p.r.scrubs.publish(p.kind, p.at, true)
	defer func() { p.r.scrubs.publish(p.kind, p.at, false) }()
	if p.at.Done < scrubWhole {
		p.estimate(ctx)
		if err := p.readTables(ctx); err != nil {
			return Findings{}, err
		}
		if err := cmp.Or(p.compareAccounts(ctx), p.readBodies(ctx), ctx.Err()); err != nil {
			found, _ := p.findings(ctx)
			return found, err
		}
		p.at.Done, p.at.LastWhole = scrubWhole, time.Now().Unix()
	}
	return p.findings(ctx)
}

func (p *scrubPass) findings(ctx context.Context) (Findings, error) {
	left, err := p.r.Review(ctx)
	found := Findings{Accounts: p.at.Accounts, Skipped: p.at.Skipped, RepairedFolders: p.at.RepairedFolders,
		RepairedBodies: p.at.RepairedBodies, AwaitedBodies: p.at.AwaitedBodies, DamagedDeleted: p.at.DamagedDeleted, LostBodies: left.Damaged + left.Lost}
	if p.r.engine.Standing().Link != nil && p.r.opts.Bodies.Full() {
		found.LostBodies, found.UnrepairedBodies = left.Lost, left.Damaged
	}
	return found, err
}

// estimate weighs the stages. If it is wrong, the pace is uneven, but the pass still ends on time.
func (p *scrubPass) estimate(ctx context.Context) {
	p.work = [...]int64{1 + p.r.store.TableBytes(), 1, 1, 1 + p.r.opts.Bodies.Stats().Bytes}
	_ = replica.Each(ctx, p.r.store.Accounts, func(q store.Queued) error { // the pass will meet the error again
		p.work[comparingAccounts] += accountCost(q)
		if q.Account <= p.at.Account {
			p.compared += accountCost(q)
		}
		p.work[readingIndex] += q.Changes * body.ScrubIndexCost
		p.work[readingBodies] += q.Changes * body.ScrubRecordCost
		return nil
	})
}

// advance notes that a share of one stage is done.
func (p *scrubPass) advance(stage scrubStage, share float64) {
	var done, total float64
	for s, work := range p.work {
		total += float64(work)
		if scrubStage(s) < stage {
			done += float64(work)
		}
	}
	done += min(1, share) * float64(p.work[stage])
	if now := min(int64(done/total*scrubWhole), scrubWhole-1); now > p.at.Done {
		p.at.Done = now
		p.r.scrubs.publish(p.kind, p.at, true)
	}
	if time.Since(p.saved) >= scrubSaveEvery {
		p.save()
		p.saved = time.Now()
	}
}

// save only spares work, so it doesn't wait for room on a full disk.
func (p *scrubPass) save() {
	if p.r.store.Admit() == nil && p.r.store.SaveScrub(p.kind, p.at) == nil {
		_ = p.r.store.Sync() // a failure stops the server
	}
}

func (p *scrubPass) rest(bytes int64) {
	if p.pace == nil {
		return
	}
	if pause := p.pace.pause(bytes, float64(p.at.Done)/scrubWhole); pause > 0 {
		p.r.sleep(pause)
	}
}

func (p *scrubPass) readTables(ctx context.Context) error {
	if p.at.Account != "" || p.at.Compared {
		return nil
	}
	var read int64
	atOnce := 1
	if p.pace == nil {
		atOnce = 8
	}
	return p.r.store.CheckFrom(ctx, p.at.Table, atOnce, func(table uint64, size int64) {
		p.at.Table, read = table, read+size
		p.advance(readingTables, float64(read)/float64(p.work[readingTables]))
		p.rest(size)
	})
}

func (p *scrubPass) compareAccounts(ctx context.Context) (err error) {
	if p.at.Compared {
		return nil
	}
	repairs := p.r.engine.Status().RepairedFolders
	p.at.Accounts, p.at.Skipped, err = p.r.auditAll(ctx, p.at.Account, func(q store.Queued) {
		p.compared += accountCost(q)
		p.advance(comparingAccounts, float64(p.compared)/float64(p.work[comparingAccounts]))
		p.rest(accountCost(q))
		// Its comparison has only begun. Verify vouches for every account, so it starts this stage again.
		if ctx.Err() == nil && p.kind == store.BackgroundScrub {
			p.at.Account = q.Account
		}
	})
	p.at.RepairedFolders += p.r.engine.Status().RepairedFolders - repairs
	p.at.Compared = cmp.Or(err, ctx.Err()) == nil
	return err
}

func (p *scrubPass) readBodies(ctx context.Context) error {
	var rest func(int64)
	if p.pace != nil {
		rest = p.rest
	}
	return p.r.opts.Bodies.Scrub(ctx, p.at.Bodies, rest, func(reached body.ScrubPlace, id mailbox.ContentID, state body.Finding) {
		switch state {
		case body.Awaited, body.Spoilt:
			p.repair(ctx, id, state)
		case body.RetainedAbsent, body.RetainedSpoilt:
			p.repairDeleted(ctx, id, state)
		}
		p.at.Bodies = reached
		if reached.Indexed {
			p.advance(readingBodies, reached.Share)
		} else {
			p.advance(readingIndex, reached.Share)
		}
	})
}

func (p *scrubPass) repair(ctx context.Context, id mailbox.ContentID, state body.Finding) {
	err := p.r.engine.Obtain(ctx, id)
	switch {
	case err == nil && state == body.Spoilt:
		if lacks, _ := p.r.opts.Bodies.Lacks(id); lacks { // the disk can't read the repair either
			p.at.AwaitedBodies++
		} else {
			p.at.RepairedBodies++
		}
	case err != nil && p.r.awaits(id):
		p.at.AwaitedBodies++
	}
}

// repairDeleted is for a body that only deleted mail has. One that was never here is for a catch-up to bring, and gives way on a crowded disk.
func (p *scrubPass) repairDeleted(ctx context.Context, id mailbox.ContentID, state body.Finding) {
	bodies := p.r.opts.Bodies
	if state == body.RetainedAbsent && (!p.r.engine.Standing().Safe || bodies.Excess() > 0) {
		return
	}
	switch {
	case p.r.engine.Obtain(ctx, id) == nil && bodies.Verify(id) == nil && p.r.store.Sync() == nil:
		p.at.RepairedBodies++
	case state == body.RetainedSpoilt && ctx.Err() == nil:
		p.at.DamagedDeleted++
	}
}
