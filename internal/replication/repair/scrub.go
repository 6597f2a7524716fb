package repair

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Findings is the outcome of a scrub.
type Findings struct {
	Accounts        int64 `json:"accounts"`         // compared with the peer
	Skipped         int64 `json:"skipped"`          // not compared, for want of the peer
	RepairedFolders int64 `json:"repaired_folders"` // differed, and now have a new UIDVALIDITY
	RepairedBodies  int64 `json:"repaired_bodies"`  // damaged or missing, and fetched from the peer
	LostBodies      int64 `json:"lost_bodies"`      // damaged with the peer away, or lost on both sides
	Gaps            int   `json:"gaps,omitempty"`   // events at which mail may have gone missing
	AwaitedBodies   int64 `json:"awaited_bodies"`   // have no sound copy here, and could not be given one now
	LostDisk
	// UnrepairedBodies are damaged here, and the peer is linked, but this side has no room for its copies.
	UnrepairedBodies int64 `json:"unrepaired_bodies,omitempty"`
	// DamagedDeleted are bodies of deleted mail that are damaged here, and that the peer has not replaced.
	DamagedDeleted int64 `json:"damaged_deleted_bodies,omitempty"`
	// Unsafe says that at the end of a verify that found nothing else amiss the pair was not caught up, or some mail was on one disk only.
	Unsafe bool `json:"unsafe,omitempty"`
	// LoneHolds names the accounts that are under a legal hold on this side only.
	LoneHolds string `json:"lone_holds,omitempty"`
}

// ScrubProgress is how far one scrub has got.
type ScrubProgress struct {
	Running bool    `json:"running"`
	Done    float64 `json:"done"`          // from 0 to 1
	Run     int64   `json:"run,omitempty"` // names a verify, on both sides
}

// ScrubStatus is how the checks of this disk stand.
type ScrubStatus struct {
	Background, Verify ScrubProgress
	LastWhole          int64 // when either last got to the end, in Unix seconds; 0 if neither has
}

type scrubs struct {
	mu     sync.Mutex
	status ScrubStatus
}

func (s *scrubs) publish(kind store.ScrubKind, at store.Scrub, running bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	progress := ScrubProgress{Running: running, Done: float64(at.Done) / scrubWhole, Run: at.Run}
	if kind == store.VerifyScrub {
		s.status.Verify = progress
	} else {
		s.status.Background = progress
	}
	s.status.LastWhole = max(s.status.LastWhole, at.LastWhole)
}

// Scrubs is cheap.
func (r *Repairer) Scrubs() ScrubStatus {
	r.scrubs.mu.Lock()
	defer r.scrubs.mu.Unlock()
	return r.scrubs.status
}

// scrubResumePause follows a start, for the link to come up.
const scrubResumePause = 10 * time.Second

// savedScrub returns where one had got to. If that can't be read, it starts afresh.
func (r *Repairer) savedScrub(kind store.ScrubKind) store.Scrub {
	at, err := r.store.Scrub(kind)
	if err != nil {
		return store.Scrub{}
	}
	return at
}

// scrub keeps its timetable and its place on disk, or a server that restarts often would never finish one.
func (r *Repairer) scrub() {
	interval := r.opts.ScrubInterval
	at := r.savedScrub(store.BackgroundScrub)
	if at.Due == 0 {
		at = r.planScrub(at, rand.N(interval/2)+interval/16) // not at the same time as the peer's
	}
	left := time.Until(time.Unix(at.Due, 0)) // not by the disk's age, which an idle server loses in a crash
	for pause := max(min(left, interval), min(scrubResumePause, interval/16)); r.sleep(pause); {
		due := time.Unix(at.Due, 0)
		pass := scrubPass{r: r, kind: store.BackgroundScrub, at: at, pace: newScrubPace(due, interval, float64(at.Done)/scrubWhole)}
		found, err := pass.run(r.ctx)
		switch {
		case r.ctx.Err() != nil:
			_ = r.store.SaveScrub(pass.kind, pass.at) // closing the store syncs it
			return
		case errors.Is(err, body.ErrAway):
			at, pause = pass.at, min(time.Minute, interval/16)
			continue
		case err != nil || found.LostBodies+found.UnrepairedBodies+found.DamagedDeleted > 0:
			r.log.Error("the scrub found trouble", "findings", found, "error", err)
		default:
			r.log.Info("scrubbed", "findings", found)
		}
		pause = min(max(time.Until(due.Add(interval)), interval/16), interval)
		at = r.planScrub(pass.at, pause)
	}
}

func (r *Repairer) planScrub(last store.Scrub, after time.Duration) store.Scrub {
	next := store.Scrub{Due: time.Now().Add(after).Unix(), LastWhole: last.LastWhole}
	_ = r.store.SaveScrub(store.BackgroundScrub, next) // it only saves work
	return next
}

// Verify checks every body on this side against its content id, and compares every
// account that has records here with the peer's copy. It repairs what it can.
func (r *Repairer) Verify(ctx context.Context) (Findings, error) { return r.VerifyRun(ctx, 0) }

// VerifyRun is Verify under a name. If the last one here had that name, and it is not 0, it goes on where that stopped.
func (r *Repairer) VerifyRun(ctx context.Context, run int64) (Findings, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	if !r.engine.Enlist() {
		return Findings{}, store.ErrClosed
	}
	defer r.engine.Done()
	at := r.savedScrub(store.VerifyScrub)
	if run == 0 || run != at.Run {
		at = store.Scrub{Run: run, LastWhole: at.LastWhole}
	} else if at.Skipped > 0 { // the peer may be back
		at.Compared, at.Done = false, min(at.Done, scrubWhole-1)
	}
	pass := scrubPass{r: r, kind: store.VerifyScrub, at: at}
	found, err := pass.run(ctx)
	pass.save()
	found.Gaps, found.LostDisk = len(r.engine.Gaps()), r.LostDisk()
	if err == nil && found.Skipped+found.LostBodies+found.UnrepairedBodies+found.AwaitedBodies == 0 {
		lone, uncompared := r.opts.Bins.CompareHolds(ctx)
		found.LoneHolds = strings.Join(lone, ", ")
		found.Unsafe = uncompared != nil || !r.engine.ProvesSafe(ctx)
	}
	return found, err
}

// awaits reports whether a body may still be wanted and not here, and is not counted with the losses.
func (r *Repairer) awaits(id mailbox.ContentID) bool {
	lacks, err := r.opts.Bodies.Lacks(id)
	return (lacks || err != nil) && !r.opts.Bodies.Listed(id)
}

// calledLost returns the bodies that an account's facts call lost.
func (r *Repairer) calledLost(account string) (ids []mailbox.ContentID) {
	_ = r.engine.Peek(account, func(l *ledger.Ledger) { // the server is stopping
		for _, id := range l.AllLost() {
			if m := l.Message(id); m != nil {
				ids = append(ids, m.Content)
			}
		}
	})
	return ids
}

// auditAll compares the accounts after one, and calls begun for each.
func (r *Repairer) auditAll(ctx context.Context, after string, begun func(store.Queued)) (_, _ int64, err error) {
	var compared, skipped atomic.Int64
	var group errgroup.Group
	group.SetLimit(64)
	rest := func(last string) ([]store.Queued, error) { return r.store.Accounts(cmp.Or(last, after)) }
	err = replica.Each(ctx, rest, func(q store.Queued) error {
		group.Go(func() error {
			r.Recheck(ctx, r.calledLost(q.Account))
			if r.engine.Audit(ctx, q.Account) {
				compared.Add(1)
			} else {
				skipped.Add(1)
			}
			return nil
		})
		begun(q)
		return ctx.Err()
	})
	err = cmp.Or(err, group.Wait())
	return compared.Load(), skipped.Load(), err
}
