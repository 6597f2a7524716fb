package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

const copyParts, copyPart = 4, 3

// beginCopy gives an account some mail, and adds all of it to a COPY on side a, into an account's Trash.
func (r *rig) beginCopy(from, to string) backend.Copier {
	for i := range copyParts * copyPart {
		r.must(r.send(a, from, fmt.Sprint("original ", i), 1000))
	}
	v, err := r.look(a, from)
	r.must(err)
	source := r.sides[a].Open(from)
	r.t.Cleanup(source.Close)
	target := source
	if to != from {
		target = r.sides[a].Open(to)
		r.t.Cleanup(target.Close)
	}
	copier := source.BeginCopy(v.Ref, backend.Destination{Account: target, Name: "Trash", Watcher: func([]mailbox.Deed) {}})
	for part := range slices.Chunk(v.messages, copyPart) {
		var uids []mailbox.UID
		for _, m := range part {
			uids = append(uids, m.UID)
		}
		r.must(copier.Add(r.t.Context(), uids))
	}
	return copier
}

func (r *rig) file(copier backend.Copier, parts int) {
	for range parts {
		_, _, err := copier.File(r.t.Context())
		r.must(err)
	}
}

// wantCopies fails the test unless a side shows so many in Trash, and can read them.
func (r *rig) wantCopies(side int, account string, want int) {
	r.t.Helper()
	h, ctx := r.sides[side].Open(account), r.t.Context()
	defer h.Close()
	status, err := h.Status(ctx, "Trash")
	r.must(err)
	changes, err := h.Changes(ctx, status.Ref, 0, 100)
	r.must(err)
	if len(changes.Entries) != want {
		r.t.Errorf("side %d shows %d copies, want %d", side, len(changes.Entries), want)
	}
	for _, e := range changes.Entries {
		body, err := h.Read(ctx, e)
		r.must(err)
		r.must(body.Close())
	}
}

func (r *rig) wantUsage(account string, want int) {
	r.t.Helper()
	h := r.sides[a].Open(account)
	defer h.Close()
	if used, err := h.Usage(r.t.Context()); err != nil || used.Messages != int64(want) {
		r.t.Errorf("%d messages count against the quota, want %d, with error %v", used.Messages, want, err)
	}
}

func TestACrashLeavesAllOfALargeCopyOrNone(t *testing.T) {
	t.Parallel()
	for _, to := range []string{accountAt(a), accountAt(b)} {
		for filed := range copyParts {
			for _, linked := range []bool{true, false} {
				t.Run(fmt.Sprintf("to %s, after %d parts, linked %v", to, filed, linked), func(t *testing.T) {
					story(t, func(r *rig) {
						r.pair()
						r.file(r.beginCopy(accountAt(a), to), filed)
						r.must(r.send(a, "other", "a sync", 10))
						if !linked {
							r.wire.cut()
						}
						r.sides[a].dead.Store(true)
						r.unplug(a)
						r.restart(a, r.image(a, 0))

						want := min(filed, 1) * copyParts * copyPart
						if !linked { // otherwise only the catch-up can have finished it
							r.wantCopies(a, to, want)
							r.wire.repair()
						}
						r.settle()
						r.part()
						r.wantCopies(b, to, want)
						r.wantCopies(a, to, want)
						r.rejoin()
						r.converge()
					})
				})
			}
		}
	}
}

func TestALargeCopyThatItsClientLeavesIsFinishedOrDropped(t *testing.T) {
	for filed := range 2 {
		story(t, func(r *rig) {
			r.pair()
			copier, all := r.beginCopy("ann", "ann"), copyParts*copyPart
			r.wantCopies(b, "ann", 0)
			r.wantUsage("ann", 2*all)
			r.file(copier, filed)
			if committed := copier.Close(); committed != (filed > 0) {
				r.t.Errorf("after %d parts, committed is %v", filed, committed)
			}
			r.wantCopies(a, "ann", filed*all)
			r.settle()
			r.wantUsage("ann", all+filed*all)
			r.converge()
		})
	}
}

func TestALargeCopyKeepsTheBodiesOfOriginalsThatAreDeletedMeanwhile(t *testing.T) {
	story(t, func(r *rig) {
		r.keepDeleted = 0
		r.pair()
		copier := r.beginCopy("ann", "ann")
		r.must(r.mark(a, "ann", "original", mailbox.Deleted))
		for _, s := range r.sides {
			s.Collect()
		}
		time.Sleep(time.Minute)
		r.await("collection", func() bool { return r.sides[b].Status().Bodies.Reclaimed > 0 })
		r.file(copier, copyParts)
		r.settle()
		r.part()
		r.wantCopies(a, "ann", copyParts*copyPart)
		r.wantCopies(b, "ann", copyParts*copyPart)
	})
}

// Its copies may have been made and deleted since.
func TestAnOldDiskDropsTheCopyThatItWasMaking(t *testing.T) {
	story(t, func(r *rig) {
		r.pair()
		copier := r.beginCopy("ann", "ann")
		r.file(copier, 1)
		backup := r.image(a, 0)
		r.file(copier, copyParts-1)
		h := r.sides[a].Open("ann")
		status, index, err := h.Select(r.t.Context(), "Trash")
		r.must(err)
		r.must(h.Remove(r.t.Context(), status.Ref, []mailbox.UID{mailbox.UID(index.All.Maximum())}))
		h.Close()
		r.settle()

		r.restore(a, backup)
		r.start(a)
		r.settle()
		r.wantCopies(a, "ann", copyParts*copyPart-1)
		r.wantUsage("ann", 2*copyParts*copyPart-1)
	})
}
