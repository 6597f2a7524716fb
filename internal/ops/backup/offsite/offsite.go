// Package offsite keeps a copy of a pair, with its history, in a folder or a bucket, and brings mail back from it.
//
// A point is a side's metadata at one moment. It is a base, or the changes since an earlier point. Bodies are
// kept by their ids, once for both sides, so nothing depends on where they lie on either disk.
//
//	points/SIDE-TIME-PARENT-…    a header, and then the changes, or the list of a base's parts    (point.go)
//	parts/…                      a piece of a base, or of the account files
//	packs/…                      records of bodies                                                (pack.go)
//	catalogs/KEYS-FIRST-LAST-…   which bodies are in which packs                                  (catalog.go)
//	notes/…                      empty: a follower has started, or an object is damaged           (upkeep.go)
//
// A name ends in a hash of its object. All is encrypted but the headers and the catalogs, which are all
// that the follower reads: it has no private key, and no state of its own.
//
// Invariants:
//
//  1. A point is written last, once all that it needs is durable.
//  2. Between them, the headers from a base to a point name all that the point needs.
//  3. Nothing is removed that a point which is kept needs, or one that is being written. While such a point can't be read, nothing is removed.
//
// See journal/off-site-copy.md.
package offsite

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/gob"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/ops/backup/target"
	"twinbox.dev/twinbox/internal/storage/snapshot"
)

const (
	pointsDir   = "points"
	partsDir    = "parts"
	packsDir    = "packs"
	catalogsDir = "catalogs"
	notesDir    = "notes"

	// How many objects are read or written at once: those that are mostly a round trip, and those of megabytes.
	manyAtOnce, fewAtOnce = 32, 8
)

var errDamaged = errors.New("is damaged")

func sumOf(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:12])
}

// nameFor never gives a name twice, so that a damaged object can't be in the way of its successor.
func nameFor(prefix string, data []byte) string {
	return prefix + strings.ToLower(rand.Text()[:6]) + sumOf(data)
}

// ourName matches those. A target may hold other files too, which must never be pruned.
var ourName = regexp.MustCompile(`^[a-z]+/([^/]+-)?[a-z2-7]{6}[0-9a-f]{24}$`)

// fieldsOf returns what an object's name says, if that is in a folder and has so many fields before its hash.
func fieldsOf(name, dir string, n int) []string {
	rest, within := strings.CutPrefix(name, dir+"/")
	fields := strings.Split(rest, "-")
	if !within || len(fields) != n+1 {
		return nil
	}
	return fields
}

// A listing is a target, and what it held at one time.
type listing struct {
	target.Target
	objects map[string]target.Object
}

func list(ctx context.Context, t target.Target) (listing, error) {
	l := listing{t, map[string]target.Object{}}
	// In the opposite order to that of writing, so that nothing is missed which a listed object names.
	for _, dir := range []string{notesDir, pointsDir, catalogsDir, partsDir, packsDir} {
		objects, err := t.List(ctx, dir)
		if err != nil {
			return l, err
		}
		for _, o := range objects {
			if ourName.MatchString(o.Name) {
				l.objects[o.Name] = o
			}
		}
	}
	return l, nil
}

func (l listing) find(name string) (target.Object, error) {
	o, listed := l.objects[name]
	if !listed {
		return o, fmt.Errorf("%v/%s: %w", l, name, fs.ErrNotExist)
	}
	return o, nil
}

func (l listing) get(ctx context.Context, name string) ([]byte, error) {
	o, err := l.find(name)
	if err != nil {
		return nil, err
	}
	return get(ctx, l, o)
}

// get reads an object, and checks it against its name.
func get(ctx context.Context, t target.Target, o target.Object) ([]byte, error) {
	data := make([]byte, o.Size)
	if err := t.ReadAt(ctx, o.Name, data, 0); err != nil {
		return nil, err
	}
	if !strings.HasSuffix(o.Name, sumOf(data)) {
		return nil, damaged(t, o.Name)
	}
	return data, nil
}

func damaged(t target.Target, name string) error { return fmt.Errorf("%v/%s %w", t, name, errDamaged) }

// isDamage tells an object that is damaged or missing from a failure that may pass.
func isDamage(err error) bool { return errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) }

func encode(record any) []byte {
	var plain bytes.Buffer
	_ = gob.NewEncoder(&plain).Encode(record) // ours hold nothing that it could refuse
	return snapshot.Compress(plain.Bytes())
}

func decode(data []byte, record any) error {
	plain, err := snapshot.Decompress(data)
	if err != nil {
		return err
	}
	return gob.NewDecoder(bytes.NewReader(plain)).Decode(record)
}

// each visits so many items at once, until one fails.
func each[T any](ctx context.Context, atOnce int, items []T, visit func(context.Context, int, T) error) error {
	visits, going := errgroup.WithContext(ctx)
	visits.SetLimit(atOnce)
	for i := 0; i < len(items) && going.Err() == nil; i++ {
		visits.Go(func() error { return visit(going, i, items[i]) })
	}
	if err := visits.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func unlessDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}
