package standin

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/support/trust"
)

// What one pair may have under way. Beyond these its connection is refused, or is not read from.
const (
	maxGuests  = 16
	maxBatches = 256 // on a connection; they wait for a sync, and hold no memory
	maxOthers  = 4   // likewise; each may hold a page
)

// A Pair is one that a service admits.
type Pair struct {
	Name  string // of its folder: see ValidName
	Code  Code
	Quota int64 // in bytes
	// Enrolment, unless it is "", differs each time that the operator enrols it. Only its Code then counts, though its sides have changed that.
	Enrolment string
}

var pairName = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,63}$`)

// ValidName reports whether a pair may have a name: up to 64 letters, digits, dots, hyphens and underscores.
func ValidName(name string) bool { return pairName.MatchString(name) }

// ServiceOptions describes a Service. Those from Stranger on may be left out.
type ServiceOptions struct {
	FS  vfs.FS
	Dir string
	// Stranger is told of each connection, and may close it until known is called, when that has proved itself or ended.
	Stranger func(net.Conn) (known func())
	Log      *slog.Logger
}

// A Service is the stand-in of the pairs that it is told to Admit, whether a file or a fleet's directory names those.
type Service struct {
	o         ServiceOptions
	log       *slog.Logger
	dirLock   io.Closer
	admitting lock
	ctx       context.Context
	stop      context.CancelCauseFunc
	running   sync.WaitGroup
	strangers atomic.Int64

	mu      sync.Mutex
	tenants map[string]*tenant // by name
	labels  map[string]*tenant // by the label of each code that counts
}

// OpenService makes the folder if need be, and admits nobody yet.
func OpenService(o ServiceOptions) (*Service, error) {
	if err := disk.MakeDir(o.FS, o.Dir); err != nil {
		return nil, err
	}
	held, err := o.FS.Lock(o.FS.PathJoin(o.Dir, ".lock"))
	if err != nil {
		return nil, fmt.Errorf("locking %s, which another stand-in may be using: %w", o.Dir, err)
	}
	s := &Service{o: o, log: cmp.Or(o.Log, slog.New(slog.DiscardHandler)), dirLock: held, admitting: make(lock, 1),
		tenants: map[string]*tenant{}, labels: map[string]*tenant{}}
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	return s, nil
}

// Admit replaces the list of pairs. One that is left out loses its connections, and its streams stay on the disk.
// A pair whose folder can't be read is in the error, and doesn't hold up the others.
func (s *Service) Admit(pairs []Pair) (problems error) {
	if err := s.admitting.Lock(s.ctx); err != nil {
		return err
	}
	defer s.admitting.Unlock()
	s.mu.Lock()
	for name, t := range s.tenants {
		if !slices.ContainsFunc(pairs, func(p Pair) bool { return p.Name == name }) {
			t.enrolled = Pair{}
			s.admit(t, nil)
		}
	}
	s.mu.Unlock()
	for _, p := range pairs {
		if err := s.enrol(p); err != nil {
			problems = errors.Join(problems, fmt.Errorf("pair %.70q: %w", p.Name, err))
		}
	}
	return problems
}

func (s *Service) enrol(p Pair) error {
	if !ValidName(p.Name) || !p.Code.Valid() {
		return errors.New("its name or its code is not valid")
	}
	s.mu.Lock()
	t := s.tenants[p.Name]
	if t == nil {
		t = &tenant{Tenant: Tenant{p.Name, s.o.FS, s.o.FS.PathJoin(s.o.Dir, p.Name)}, turn: make(lock, 1), guests: map[*guest]bool{}}
		s.tenants[p.Name] = t
	}
	isAgain := p.Enrolment != "" && p.Enrolment != t.enrolled.Enrolment
	isNew := t.enrolled.Code != p.Code || isAgain
	s.mu.Unlock()
	if isAgain {
		if err := t.noteEnrolment(s.ctx, p); err != nil {
			return err
		}
	}
	codes, err := t.codesOf(p.Code)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if other := s.labels[p.Code.label()]; isNew && other != nil && other != t {
		return fmt.Errorf("it has the same key as %s", other.Pair)
	}
	if t.enrolled = p; isNew {
		s.admit(t, codes)
	}
	if f := t.folder.Load(); f != nil {
		f.SetBudget(p.Quota)
	} else if s.ctx.Err() == nil {
		s.running.Go(func() {
			if _, err := s.open(s.ctx, t); err != nil && s.ctx.Err() == nil {
				s.log.Error("a pair's folder can't be opened", "pair", t.Pair, "error", err)
			}
		})
	}
	return nil
}

// Serve returns when the listener fails, or the service is closed.
func (s *Service) Serve(l net.Listener) error {
	defer context.AfterFunc(s.ctx, func() { l.Close() })()
	for {
		raw, err := l.Accept()
		s.mu.Lock()
		closed := s.ctx.Err() != nil
		if err == nil && !closed {
			s.running.Go(func() { s.host(raw) })
		} else if err == nil {
			raw.Close()
		}
		s.mu.Unlock()
		if closed {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Close waits for the disk.
func (s *Service) Close() (err error) {
	s.mu.Lock()
	if s.ctx.Err() != nil {
		s.mu.Unlock()
		return nil
	}
	s.stop(ErrClosed)
	tenants := slices.Collect(maps.Values(s.tenants))
	s.mu.Unlock()
	s.running.Wait()
	for _, t := range tenants {
		if f := t.folder.Load(); f != nil {
			err = errors.Join(err, f.Close())
		}
	}
	return errors.Join(err, s.dirLock.Close())
}

// find returns the pair that a handshake names, by the newest of its codes that counts.
func (s *Service) find(serverName string) (*tenant, Code) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for label := range strings.SplitSeq(strings.TrimSuffix(serverName, serverSuffix), ".") {
		if t := s.labels[label]; t != nil {
			return t, t.codes[slices.IndexFunc(t.codes, func(c Code) bool { return c.label() == label })]
		}
	}
	return nil, ""
}

func (s *Service) handshake(raw net.Conn) (secure *tls.Conn, t *tenant, code Code, err error) {
	if s.o.Stranger != nil {
		defer s.o.Stranger(raw)()
	}
	ctx, cancel := context.WithTimeout(s.ctx, handshakePatience)
	defer cancel()
	secure = tls.Server(patient{raw}, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if t, code = s.find(hello.ServerName); t == nil {
			return nil, nil // with no certificate, the answer is that the name is unknown
		}
		side, secret := code.parts()
		config := trust.OfToken(secret).ServerTLS()
		config.NextProtos, config.ClientAuth = []string{protocolName}, tls.RequireAnyClientCert
		config.DynamicRecordSizingDisabled = true
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if !trust.Proves(state.PeerCertificates, side) {
				return ErrNotAdmitted
			}
			return nil
		}
		return config, nil
	}})
	err = secure.HandshakeContext(ctx)
	return secure, t, code, err
}

func (s *Service) host(raw net.Conn) {
	defer raw.Close()
	secure, t, code, err := s.handshake(raw)
	if err != nil {
		s.strangers.Add(1)
		s.log.Debug("refused a connection", "from", raw.RemoteAddr().String(), "error", err)
		return
	}
	g := &guest{wire: newWire(s.ctx, secure), quiet: make(chan struct{}), code: code}
	s.mu.Lock()
	if t.guests[g] = true; len(t.guests) > maxGuests {
		g.wire.end(errors.New("the pair has too many connections"))
	}
	s.mu.Unlock()
	var answering sync.WaitGroup
	g.wire.end(s.listen(t, g, &answering))
	close(g.quiet)
	answering.Wait()
	<-g.wire.closed
	s.mu.Lock()
	delete(t.guests, g)
	s.mu.Unlock()
	s.log.Debug("a side has gone", "pair", t.Pair, "from", raw.RemoteAddr().String(), "error", context.Cause(g.wire.ctx))
}

// listen writes batches in the order in which they come, and leaves every other wait to a goroutine.
func (s *Service) listen(t *tenant, g *guest, answering *sync.WaitGroup) error {
	ctx, batches, others := g.wire.ctx, make(lock, maxBatches), make(lock, maxOthers)
	var buf []byte
	for greeted := false; ctx.Err() == nil; {
		id, q, err := receive(g.wire.in, &buf)
		if err != nil {
			return err
		}
		slots := others
		if q.kind == askAppend {
			slots = batches
		}
		if err := slots.Lock(ctx); err != nil {
			return err
		}
		var work func() message
		switch f, size := t.folder.Load(), len(buf); {
		case q.kind == askHello:
			err := s.greet(t, g, q)
			greeted, work = err == nil, func() message { return message{}.withError(err) }
		case !greeted:
			return errGarbled
		case q.kind == askAppend:
			wait := f.Begin(ctx, q.batch())
			work = func() message {
				err := wait()
				if ctx.Err() == nil {
					t.count(size, err)
				}
				return message{}.withError(err)
			}
		case q.kind == askCall:
			buf, work = nil, func() message { return t.call(ctx, q) }
		default:
			work = func() message { return answer(ctx, f, q) }
		}
		answering.Go(func() {
			defer slots.Unlock()
			_ = g.wire.send(ctx, id, new(work())) // only the end of the wire stops it
		})
		if cap(buf) > keptBuffer {
			buf = nil
		}
	}
	return nil
}

// PairStats is how a pair that is admitted stands.
type PairStats struct {
	Name                      string
	Open                      bool // its folder has been read
	Used, Quota               int64
	Streams, Damaged, Guests  int
	Batches, Bytes            int64 // since the start, as are those below
	RefusedAsFull, DiskErrors int64
}

// Stats also returns how many connections have failed to prove that they are a pair's. It doesn't touch the disk.
func (s *Service) Stats() (pairs []PairStats, strangers int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.tenants)) {
		t := s.tenants[name]
		if len(t.codes) == 0 {
			continue
		}
		p := PairStats{Name: name, Quota: t.enrolled.Quota, Guests: len(t.guests), Batches: t.batches.Load(), Bytes: t.bytes.Load(),
			RefusedAsFull: t.refused.Load(), DiskErrors: t.failed.Load()}
		if f := t.folder.Load(); f != nil {
			p.Open = true
			p.Used, _ = f.Usage()
			list, _ := f.List(s.ctx) // none, once it is closed
			for _, info := range list {
				if !info.Dropped {
					p.Streams++
				}
				if info.Damaged {
					p.Damaged++
				}
			}
		}
		pairs = append(pairs, p)
	}
	return pairs, s.strangers.Load()
}
