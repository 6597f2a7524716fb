package move

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// The old pair may be down, or apart, from the change of owner until the directory is put back to an earlier time.
// So it notes in the account that the change is about to come. It serves such a copy again only if
//
//   - the directory says that this very freeze has ended with the account still there, which needs no other server;
//   - the new pair shows just the same as it does; or
//   - the operator reopens the account, under new UIDVALIDITYs.

var errOutdated = errors.New("the old pair's copy may be outdated: " + givenAway)

// seal comes when the new pair has all of the account, and returns once both our sides have the seal on disk.
func (t trip) seal(ctx context.Context) error {
	return t.Replica.Install(ctx, t.Key(), func(a replica.Installer) error {
		a.Seal(t.Move.Step)
		return nil
	})
}

// unfinished stands in the new pair's seal where the old pair's has its freeze. The directory never lifts it.
const unfinished = "unfinished copy"

// sliced is unfinished, for a copy that lacks some slices. No later attempt can go on with it.
const sliced = "unfinished first pass"

// arriving is the form of the new pair's seal after a freeze's pass, with the freeze's revision and step. The copy is complete, but
// that pair may hear nothing more until the directory is put back to an earlier stay there, and so never that the freeze failed.
const arriving = "arriving at %d in %q"

func readArriving(seal string) (revision int64, freeze string, ok bool) {
	_, err := fmt.Sscanf(seal, arriving, &revision, &freeze)
	return revision, freeze, err == nil
}

func isArriving(seal string) bool {
	_, _, ok := readArriving(seal)
	return ok
}

// lifts reports whether a record says that its owner may serve a copy with a seal.
func lifts(record directory.Account, seal string) bool {
	if revision, freeze, ok := readArriving(seal); ok {
		return record.Vouches(freeze, revision)
	}
	return record.Stayed == seal
}

// mirror is a pass on the new pair. It leaves the copy sealed: a directory that is put back to an earlier
// stay there would have it serve that, without what clients have done since the pass.
func mirror(a replica.Installer, parcel *merge.Parcel, phase directory.Phase, c call) error {
	closed := func() bool { return a.Vacated() || a.Sealed() != "" }
	wasClosed := closed()
	err := a.Mirror(parcel)
	switch {
	case err == nil && phase == directory.Frozen:
		a.OutrankSeals()
		a.SealCopy(fmt.Sprintf(arriving, c.Revision, c.Step), c.History)
	case parcel.MoreSlices && (err == nil || wasClosed && !closed()):
		a.SealCopy(sliced, c.History)
	case err == nil, wasClosed && !closed(): // one that fails half way has opened it too
		a.SealCopy(unfinished, c.History)
	}
	return err
}

// sealIfFailed marks the new pair's copy as unfinished after a freeze that didn't change the owner, so that not even --assume has it served.
// Whatever ended that may keep the next pass away for long. Our portion had the freeze at revision.
func (s *Server) sealIfFailed(ctx context.Context, frozen directory.Account, revision int64) {
	key := frozen.Key()
	elsewhere := func() bool {
		record, _ := s.Portion.WithKey(key)
		return record.Pair != s.Pair && !record.In(directory.Frozen)
	}
	for frozen.Revision = revision; s.Portion.Thawed(ctx, key) == nil && elsewhere(); {
		failed, err := s.Directory.FreezeFailed(ctx, s.Pair, frozen)
		if failed {
			err = s.Replica.Amend(ctx, key, func(a replica.Editor) error {
				// No later freeze has had its pass, as our portion would show that first.
				if elsewhere() && a.OnlyACopy() && !a.Vacated() && (a.Sealed() == "" || isArriving(a.Sealed())) {
					a.Seal(unfinished)
					s.Log.Info("sealed the copy of a freeze that has failed", "account", frozen.Name)
				}
				return nil
			})
		}
		if err == nil || !sleep.For(ctx, retryPause) {
			return
		}
	}
}

// forestall comes before a freeze, whose end has the directory forget the last one. That one's seal may be only on a disk
// that has been replaced, and may yet turn up.
func (t trip) forestall(ctx context.Context) error {
	return t.Replica.Amend(ctx, t.Key(), func(a replica.Editor) error {
		if freeze := a.Sealed(); freeze != "" && !lifts(t.Account, freeze) {
			return errOutdated
		}
		a.OutrankSeals()
		return nil
	})
}

// unseal comes before each step. It fails if that step would pass on a copy that may be outdated.
func (t trip) unseal(ctx context.Context) error {
	if t.moved() || t.In(directory.Frozen) {
		return nil
	}
	var freeze string
	if err := t.Replica.Consult(t.Key(), func(a replica.Reader) { freeze = a.Sealed() }); err != nil || freeze == "" {
		return err
	}
	if !lifts(t.Account, freeze) {
		copies, err := t.settle(ctx, t.from[0], t.to[0], t.to[1])
		if err != nil {
			return err
		}
		for _, theirs := range copies[1:] {
			if theirs.Vacated() || sealedForGood(theirs.Parcel) || !theirs.Matches(copies[0].Parcel) {
				return errOutdated
			}
		}
	}
	return t.Replica.Amend(ctx, t.Key(), func(a replica.Editor) error {
		a.Unseal()
		return nil
	})
}

// sealedForGood reports whether an outline has any seal but that of a finished copy.
func sealedForGood(outline *merge.Parcel) bool {
	return slices.ContainsFunc(outline.Names, func(n mailbox.Name) bool { return n.Sealed() != "" && !isArriving(n.Sealed()) })
}

// liftSeals is unseal for a move that has ended without another step, or whose driver is away. The directory's word alone would not outlast a restore.
func (s *Server) liftSeals(ctx context.Context) {
	for ; ctx.Err() == nil; sleep.For(ctx, retryPause) {
		s.Replica.Sealed(func(key, seal string) {
			record, _ := s.Portion.WithKey(key)
			if record.Move != nil && record.Move.From == s.Pair || record.Pair != s.Pair || mailbox.Home(key) != s.Side {
				return
			}
			ctx, cancel := context.WithTimeout(ctx, settlePatience)
			defer cancel()
			// If the sides are apart, the next round tries again.
			if lifts(record, seal) && s.lift(ctx, record) == nil && !isArriving(seal) {
				s.Log.Info("lifted the seal of a move that was given up", "account", record.Name)
			}
		})
	}
}

// lift is liftSeal on both sides, for the owner's home.
func (s *Server) lift(ctx context.Context, record directory.Account) error {
	return s.Replica.Amend(ctx, record.Key(), func(a replica.Editor) error {
		liftSeal(a, record)
		return nil
	})
}

// liftSeal takes away a seal that the record lifts, and no other.
func liftSeal(a replica.Editor, record directory.Account) {
	if lifts(record, a.Sealed()) {
		a.Unseal()
	}
}
