package offsite

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/ops/backup/target"
)

// The beginnings of the notes' names.
const (
	startNote  = notesDir + "/started-"
	damageNote = notesDir + "/damaged-"
)

func damageNoteFor(name string) string { return damageNote + strings.ReplaceAll(name, "/", "-") }

// sound reports whether an object is there, and not known to be damaged.
func (l listing) sound(name string) bool {
	_, listed := l.objects[name]
	_, noted := l.objects[damageNoteFor(name)]
	return listed && !noted
}

// announce makes any other follower stop. A bucket has no lock, and of two, each would prune what the other counts on.
func (f *follower) announce(ctx context.Context, l listing) error {
	note, err := f.put(ctx, startNote, nil)
	f.note, f.notes = note.Name, map[string]bool{note.Name: true}
	for name := range l.objects {
		if strings.HasPrefix(name, notesDir) {
			f.notes[name] = true
		}
	}
	return err
}

// keepUp sees to all but the copying.
func (f *follower) keepUp(ctx context.Context) error {
	var tidied time.Time
	var wait time.Duration
	var tidyErr error
	return f.repeat(ctx, 0, f.Log.With("target", f.Target.String()), "keeping the history", "can't prune the history or renew its locks just now", func() (err error) {
		defer func() { f.upkeepFails.Store(err != nil) }()
		damage, err := f.readNotes(ctx)
		if damage {
			wait = 0
		}
		if err != nil {
			return err
		}
		err = f.mergeCatalogs(ctx) // whose failure must not hold up the mending
		if time.Since(tidied) < wait {
			return cmp.Or(err, tidyErr)
		}
		tidyErr = f.tidy(ctx)
		tidied, wait = time.Now(), f.Keep/16
		if tidyErr != nil { // it lists everything, which costs money
			wait = min(wait, 60*f.Every)
		}
		return cmp.Or(err, tidyErr)
	})
}

// readNotes reports whether there is news of damage.
func (f *follower) readNotes(ctx context.Context) (damage bool, _ error) {
	notes, err := f.Target.List(ctx, notesDir)
	if err == nil && !slices.ContainsFunc(notes, f.isOwnNote) { // the target has been emptied
		err = f.announceAgain(ctx)
		damage = err == nil
	}
	for _, note := range notes {
		if f.notes[note.Name] {
			continue
		} else if strings.HasPrefix(note.Name, startNote) {
			return false, refusal{fmt.Errorf("another `twinbox backup --follow` has started on %v: run only one for each target", f.Target)}
		}
		f.notes[note.Name], damage = true, true
	}
	return damage, err
}

func (f *follower) isOwnNote(o target.Object) bool { return o.Name == f.note }

// announceAgain also finds out a target that takes objects, and keeps none.
func (f *follower) announceAgain(ctx context.Context) error {
	if err := f.Target.Put(ctx, f.note, nil); err != nil {
		return err
	}
	notes, err := f.Target.List(ctx, notesDir)
	if err == nil && !slices.ContainsFunc(notes, f.isOwnNote) {
		return fmt.Errorf("%v doesn't list what has just been written to it", f.Target)
	}
	return nil // if the listing has failed, the next turn looks again
}

// mergeCatalogs keeps their number small, as a start and a restore read them all.
func (f *follower) mergeCatalogs(ctx context.Context) error {
	some := f.mergeable()
	if some == nil {
		return nil
	}
	read := make([][]contents, len(some))
	err := each(ctx, manyAtOnce, some, func(ctx context.Context, i int, c catalog) (err error) {
		read[i], err = c.read(ctx, f.Target)
		return unlessDamage(err) // the next start misses its packs, and copies their mail again
	})
	if err != nil {
		return err
	}
	merged, all := catalog{keys: some[0].keys, first: some[0].first, last: some[len(some)-1].last}, slices.Concat(read...)
	merged.describe(all)
	if merged.Object, err = f.put(ctx, merged.prefix(), encode(all)); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	at := slices.IndexFunc(f.catalogs, func(c catalog) bool { return c.Name == some[0].Name })
	f.catalogs = slices.Replace(f.catalogs, at, at+len(some), merged)
	return nil
}

// mergeable returns some neighbours that have been merged equally often, or nil.
func (f *follower) mergeable() []catalog {
	const atOnceLog2, mostBodies = 6, 1 << 20
	level := func(c catalog) int { return (bits.Len64(c.last-c.first+1) - 1) / atOnceLog2 }
	f.mu.Lock()
	defer f.mu.Unlock()
	var start, bodies int
	for i, c := range f.catalogs {
		bodies += c.bodies
		if level(c) != level(f.catalogs[start]) || bodies > mostBodies {
			start, bodies = i, c.bodies
		}
		if i+1-start == 1<<atOnceLog2 {
			return slices.Clone(f.catalogs[start : i+1])
		}
	}
	return nil
}
