package offsite

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/ops/backup/target"
)

// A survey is what the history needs.
type survey struct {
	listing
	points  [2]history // as it began,
	packs   int        // and how many the index had
	cutoff  time.Time
	needed  map[string]bool    // by any point that is kept
	latest  [2]map[string]bool // by each side's last point
	current map[string]bool    // by the points to come too
	keys    map[string]bool    // of the catalogs that any point needs
	unread  bool               // a point that is kept is missing or damaged, so it may need anything
	damaged time.Time          // the last time whose point is so, or needs something that is
}

// tidy has what is missing copied again, renews the locks, and prunes.
func (f *follower) tidy(ctx context.Context) (err error) {
	s := &survey{needed: map[string]bool{f.note: true}, current: map[string]bool{}, keys: map[string]bool{}}
	f.mu.Lock()
	s.points, s.packs = f.points, len(f.index.packs)
	met := f.met
	clear(f.lately)
	f.mu.Unlock()
	if s.listing, err = list(ctx, f.Target); err != nil {
		return err
	}
	// The history ages only as points are added, so the end of a pair is not the end of its copy.
	newest := slices.MaxFunc([]time.Time{s.points[0].last().at, s.points[1].last().at}, time.Time.Compare)
	if met {
		s.cutoff = slices.MinFunc([]time.Time{newest, time.Now()}, time.Time.Compare).Add(-f.Keep)
	}
	for side, h := range s.points {
		if s.latest[side], err = s.add(ctx, h); err != nil {
			return err
		}
	}
	for side, listed := range s.histories() {
		if err := s.addUnknown(ctx, listed, s.points[side]); err != nil {
			return err
		}
	}
	if s.unread {
		f.Log.Warn("a point of the history is missing or damaged, so nothing is pruned until it is older than --keep")
		s.cutoff = time.Time{}
	}
	doomed := f.decide(s)
	return errors.Join(s.renewLocks(ctx), f.remove(ctx, doomed))
}

// add notes what a side's points need, from the last before the cutoff on. It returns what the latest needs.
func (s *survey) add(ctx context.Context, h history) (latest map[string]bool, _ error) {
	if len(h) == 0 || !h.last().at.After(s.cutoff) {
		return nil, nil
	}
	kept := h[max(0, len(h.until(s.cutoff))-1):]
	oldest, _ := h.chain(kept[0])
	for _, p := range slices.Concat(oldest, kept) {
		s.needed[p.Name] = true
		if !s.sound(p.Name) {
			s.noteDamage(h, p)
		}
	}
	// The last point before each base needs all that the others since its own base do.
	for ; len(kept) > 0; kept = kept.until(oldest[0].at.Add(-1)) {
		var broken error
		oldest, broken = h.chain(kept.last())
		needs, whole, err := s.needsOf(ctx, oldest)
		if err != nil {
			return nil, err
		}
		if broken != nil || !whole {
			needs[pointsDir] = true // which is no object, and so is missed
			s.unread = true
		}
		for name := range needs {
			s.needed[name] = true
			if !s.sound(name) {
				s.noteDamage(h, kept.last())
			}
		}
		if latest == nil {
			latest = needs
		}
	}
	return latest, nil
}

// noteDamage covers all the time for which a restore would take a point.
func (s *survey) noteDamage(h history, p point) {
	until := time.Now()
	if later := h[len(h.until(p.at)):]; len(later) > 0 {
		until = later[0].at
	}
	s.damaged = slices.MaxFunc([]time.Time{s.damaged, p.at, until}, time.Time.Compare)
}

// addUnknown is add for the points from before all that the follower knows of, which a bad listing at its start has hidden.
func (s *survey) addUnknown(ctx context.Context, listed, known history) error {
	if len(listed) == 0 || len(known) > 0 && (!known[0].at.After(s.cutoff) || !listed[0].at.Before(known[0].at)) {
		return nil
	}
	_, err := s.add(ctx, listed)
	return err
}

// needsOf also reports whether no header was damaged.
func (s *survey) needsOf(ctx context.Context, points history) (needs map[string]bool, whole bool, _ error) {
	headers, faults := make([]header, len(points)), make([]error, len(points))
	err := each(ctx, manyAtOnce, points, func(ctx context.Context, i int, p point) error {
		if p.Object, faults[i] = s.find(p.Name); faults[i] == nil {
			headers[i], faults[i] = p.header(ctx, s.Target)
		}
		return unlessDamage(faults[i])
	})
	needs = map[string]bool{}
	for i, h := range headers {
		needs[points[i].Name], s.keys[keysOf(h.Recipients)] = true, true
		for _, name := range h.Needs {
			needs[name] = true
		}
	}
	return needs, errors.Join(faults...) == nil, err
}

func (s *survey) expired(name string) bool {
	o, listed := s.objects[name]
	return listed && !s.needed[name] && !s.current[name] && o.Written.Before(s.cutoff)
}

// decide returns what is to be removed, which no round will count on from now on.
func (f *follower) decide(s *survey) (doomed []string) {
	catalogs := s.catalogs()
	f.mu.Lock()
	f.damaged = s.damaged
	for _, needs := range []map[string]bool{s.latest[0], s.latest[1], f.lately} {
		maps.Copy(s.current, needs)
	}
	for r := range f.rounds {
		maps.Copy(s.current, r.needs)
	}
	f.index.drop(s.packs, func(pack string) bool { return s.expired(pack) || !s.sound(pack) })
	indexed := map[string]bool{}
	for _, pack := range f.index.packs {
		indexed[pack.name] = true
	}
	// A damaged pack has left the index, but only its catalog leads a restore to its sound records.
	inUse := func(pack string) bool { return indexed[pack] || s.needed[pack] || s.current[pack] }
	f.catalogs = slices.DeleteFunc(f.catalogs, func(c catalog) bool {
		return !s.unread && !slices.ContainsFunc(c.packs, inUse)
	})
	for _, c := range f.catalogs {
		s.current[c.Name] = true
	}
	for side := range f.points {
		f.review(s, side, indexed)
	}
	f.mu.Unlock()

	delete(s.keys, keysOf(f.To.Names()))
	for keys := range s.keys {
		for _, c := range catalogs[keys] {
			s.needed[c.Name] = true
		}
	}
	for name := range s.objects {
		if !s.sound(name) {
			s.needed[damageNoteFor(name)] = true
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.objects)), func(name string) bool { return !s.expired(name) })
}

// review has a side start from a new base, unless its chain is whole. It needs f.mu.
func (f *follower) review(s *survey, side int, indexed map[string]bool) {
	f.points[side] = slices.DeleteFunc(slices.Clone(f.points[side]), func(p point) bool { return s.expired(p.Name) })
	if s.latest[side] == nil && len(s.points[side]) > 0 {
		f.breaks[side]++
	}
	for name := range s.latest[side] {
		if !s.sound(name) || strings.HasPrefix(name, packsDir) && !indexed[name] {
			f.Log.Warn("a part of the copy is damaged or missing: copying again what the pair still has", "object", name)
			f.breaks[side]++
			return
		}
	}
}

// renewLocks leaves each object locked for half as long again as the history is kept. So none needs it again once no new point does.
func (s *survey) renewLocks(ctx context.Context) error {
	return each(ctx, manyAtOnce, slices.Collect(maps.Keys(s.current)), func(ctx context.Context, _ int, name string) error {
		if !s.sound(name) {
			return nil
		}
		return s.Renew(ctx, name)
	})
}

// remove takes the points first, so that none is left without what it needs.
func (f *follower) remove(ctx context.Context, doomed []string) error {
	for _, points := range []bool{true, false} {
		err := each(ctx, manyAtOnce, doomed, func(ctx context.Context, _ int, name string) (err error) {
			if strings.HasPrefix(name, pointsDir) == points {
				err = f.Target.Remove(ctx, name)
			}
			if errors.Is(err, target.ErrLocked) {
				return nil // a later tidying will
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
