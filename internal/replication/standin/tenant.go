package standin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// codesFile holds the code that a pair was enrolled with, and then those that its sides have changed to, newest first.
// It counts only for as long as the pair is enrolled with that code, so an operator has the last word.
const codesFile = "codes"

// enrolmentFile holds the Enrolment under which that was written.
const enrolmentFile = "enrolment"

// A tenant is a pair that is admitted, or has been.
type tenant struct {
	Tenant
	turn   lock // for opening the folder, changing the codes' file, and calls
	folder atomic.Pointer[Folder]

	batches, bytes, refused, failed atomic.Int64

	// Under the service's mutex:
	enrolled Pair
	codes    []Code // none if it is no longer admitted
	guests   map[*guest]bool
}

// A guest is a side's connection.
type guest struct {
	wire  *wire
	quiet chan struct{} // closed once it can begin no more batches
	// Under the service's mutex:
	code Code
	id   string
}

// codesOf returns the codes that admit a pair.
func (t *tenant) codesOf(enrolled Code) ([]Code, error) {
	text, err := disk.ReadFile(t.FS, t.FS.PathJoin(t.Dir, codesFile))
	var codes []Code
	for _, field := range strings.Fields(string(text)) {
		codes = append(codes, Code(field))
	}
	if len(codes) < 2 || codes[0] != enrolled || !allValid(codes) {
		return []Code{enrolled}, err
	}
	return codes[1:], err
}

// noteEnrolment forgets the codes that the sides have changed to under an earlier one. A stand-in of 1.3.0 has noted none.
func (t *tenant) noteEnrolment(ctx context.Context, p Pair) error {
	if err := t.turn.Lock(ctx); err != nil {
		return err
	}
	defer t.turn.Unlock()
	last, err := disk.ReadFile(t.FS, t.FS.PathJoin(t.Dir, enrolmentFile))
	if err != nil || len(last) == 0 || string(last) == p.Enrolment+"\n" {
		return err
	}
	return t.storeCodes(p, []Code{p.Code})
}

func allValid(codes []Code) bool {
	return !slices.ContainsFunc(codes, func(c Code) bool { return !c.Valid() })
}

// storeCodes writes the enrolment last, so that a crash can't put earlier codes under a new one.
func (t *tenant) storeCodes(enrolled Pair, codes []Code) error {
	text := string(enrolled.Code) + "\n"
	for _, c := range codes {
		text += string(c) + "\n"
	}
	for _, file := range [][2]string{{codesFile, text}, {enrolmentFile, enrolled.Enrolment + "\n"}} {
		if err := disk.ReplaceFile(t.FS, t.FS.PathJoin(t.Dir, file[0]), file[1]); err != nil {
			return err
		}
		if err := disk.SyncDir(t.FS, t.Dir); err != nil {
			return err
		}
	}
	return nil
}

// open returns the pair's streams.
func (s *Service) open(ctx context.Context, t *tenant) (*Folder, error) {
	if f := t.folder.Load(); f != nil {
		return f, nil
	}
	if err := t.turn.Lock(ctx); err != nil {
		return nil, err
	}
	defer t.turn.Unlock()
	if t.folder.Load() == nil {
		f, err := OpenFolder(t.FS, t.Dir, 0)
		if err != nil {
			return nil, err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		f.SetBudget(t.enrolled.Quota)
		t.folder.Store(f)
	}
	return t.folder.Load(), nil
}

// admit is called under the service's mutex. A connection doesn't outlive its code.
func (s *Service) admit(t *tenant, codes []Code) {
	for _, old := range t.codes {
		if s.labels[old.label()] == t {
			delete(s.labels, old.label())
		}
	}
	t.codes = codes
	for _, code := range codes {
		s.labels[code.label()] = t
	}
	for g := range t.guests {
		if !slices.Contains(codes, g.code) {
			g.wire.end(ErrNotAdmitted)
		}
	}
}

// greet follows a pair through a change of its key: a new code counts once a side that has the old one tells of it,
// and the old one until a side has dropped that.
func (s *Service) greet(t *tenant, g *guest, hello message) error {
	var told []Code
	for _, e := range hello.entries {
		told = append(told, Code(e))
	}
	if len(told) == 0 || len(told) > 2 || !allValid(told) || hello.name == "" || len(hello.name) > 64 {
		return errGarbled
	}
	if err := s.replaceEarlier(t, g, hello.name); err != nil {
		return err
	}
	if _, err := s.open(g.wire.ctx, t); err != nil {
		return err
	}
	if err := t.turn.Lock(g.wire.ctx); err != nil {
		return err
	}
	defer t.turn.Unlock()
	s.mu.Lock()
	enrolled, known := t.enrolled, t.codes
	admitted := slices.Contains(known, g.code) && !slices.ContainsFunc(told, func(c Code) bool {
		other := s.labels[c.label()]
		return other != nil && other != t
	})
	s.mu.Unlock()
	if !admitted {
		return ErrNotAdmitted
	}
	if !slices.Contains(known, told[0]) || len(told) < len(known) && told[0] == known[0] {
		if err := t.storeCodes(enrolled, told); err != nil {
			return fmt.Errorf("storing the pair's new code: %w", err)
		}
		s.log.Info("a pair has changed its key", "pair", t.Pair, "rotating", len(told) > 1)
		known = told
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.enrolled.Code != enrolled.Code || t.enrolled.Enrolment != enrolled.Enrolment {
		return ErrNotAdmitted
	}
	g.code = told[0]
	s.admit(t, known)
	return nil
}

// replaceEarlier ends a client's earlier connections, or a note that was held up in one could replace a later note.
func (s *Service) replaceEarlier(t *tenant, g *guest, id string) error {
	var earlier []*guest
	s.mu.Lock()
	for other := range t.guests {
		if other != g && other.id == id {
			earlier = append(earlier, other)
		}
	}
	g.id = id
	s.mu.Unlock()
	for _, other := range earlier {
		other.wire.end(errors.New("its client has connected again"))
		select {
		case <-other.quiet:
		case <-g.wire.ctx.Done():
			return context.Cause(g.wire.ctx)
		}
	}
	return nil
}

func (t *tenant) call(ctx context.Context, q message) (a message) {
	handle := Calls[q.name]
	if handle == nil || len(q.entries) != 1 {
		return a.withError(fmt.Errorf("%w: it has no call %.40q, which a later release may", ErrInvalid, q.name))
	}
	if err := t.turn.Lock(ctx); err != nil {
		return a.withError(err)
	}
	defer t.turn.Unlock()
	result, err := handle(ctx, t.Tenant, q.entries[0])
	return message{entries: [][]byte{result}}.withError(err)
}

func (t *tenant) count(size int, err error) {
	switch _, wrong := errors.AsType[*LengthError](err); {
	case err == nil:
		t.batches.Add(1)
		t.bytes.Add(int64(size))
	case errors.Is(err, ErrFull):
		t.refused.Add(1)
	case !wrong && !errors.Is(err, ErrDropped):
		t.failed.Add(1)
	}
}
