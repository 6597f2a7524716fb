// Package standinhost is `twinbox stand-in`: the service of package standin, with its port, its list of pairs and its metrics.
package standinhost

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/replication/standin"
)

const (
	lookEvery = time.Second
	// maxStrangers is how many connections from one address may be in their handshakes. There are twice as many in all.
	maxStrangers = 256
	// stopPatience is how long a stop waits for the disk. All that was confirmed is on it.
	stopPatience = 5 * time.Second
)

// Admission says which pairs a stand-in serves. It is asked once a second. After an error its last good answer stands.
type Admission interface {
	Pairs() ([]standin.Pair, error)
}

// Options describes a stand-in.
type Options struct {
	Dir       string
	Admission Admission
	Port      config.Listener
	Metrics   config.Listener  // with no address there are none
	Look      <-chan os.Signal // if set, has Admission asked at once
	Log       *slog.Logger
}

// A Host is a stand-in whose ports are open.
type Host struct {
	o             Options
	service       *standin.Service
	port, metrics net.Listener
	pairs         []standin.Pair
	trouble       atomic.Pointer[string] // with the list of pairs
}

// Open fails unless all is well now. Call Run next.
func Open(o Options) (_ *Host, err error) {
	h := &Host{o: o}
	if h.pairs, err = o.Admission.Pairs(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = h.close()
		}
	}()
	if h.port, err = listen.Open(o.Port, o.Log); err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if len(o.Metrics.Listen) > 0 {
		if h.metrics, err = listen.Open(o.Metrics, o.Log); err != nil {
			return nil, fmt.Errorf("--metrics: %w", err)
		}
	}
	strangers := listen.NewStrangers(maxStrangers)
	h.service, err = standin.OpenService(standin.ServiceOptions{FS: vfs.Default, Dir: o.Dir, Log: o.Log, Stranger: func(c net.Conn) func() {
		from, _ := netip.ParseAddrPort(c.RemoteAddr().String())
		return strangers.Add(from.Addr(), func() bool { return false }, func() { c.Close() })
	}})
	if err != nil {
		return nil, err
	}
	h.report(h.service.Admit(h.pairs)) // one pair's trouble is no reason to serve none
	return h, nil
}

// Run serves until ctx ends.
func (h *Host) Run(ctx context.Context) error {
	ended := make(chan error, 2)
	go func() { ended <- h.service.Serve(listen.Fair(h.port, nil)) }()
	if h.metrics != nil {
		web := &http.Server{Handler: h.metricsHandler(), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
		defer web.Close()
		go func() { ended <- web.Serve(h.metrics) }()
	}
	h.o.Log.Info("standing in", "listen", h.port.Addr().String(), "pairs", len(h.pairs), "dir", h.o.Dir)
	for {
		select {
		case <-ctx.Done():
			return h.close()
		case err := <-ended:
			return errors.Join(fmt.Errorf("a port has failed: %w", err), h.close())
		case <-time.After(lookEvery):
			h.follow()
		case <-h.o.Look:
			h.follow()
		}
	}
}

func (h *Host) follow() {
	pairs, err := h.o.Admission.Pairs()
	if err != nil {
		h.report(fmt.Errorf("the pairs that were read earlier are still served, and the next start would fail: %w", err))
		return
	}
	changed := !slices.Equal(pairs, h.pairs)
	if changed || h.trouble.Load() != nil {
		h.pairs = pairs
		h.report(h.service.Admit(pairs))
	}
	if changed {
		h.o.Log.Info("the list of pairs has changed", "pairs", len(pairs))
	}
}

func (h *Host) report(err error) {
	if err == nil {
		h.trouble.Store(nil)
	} else if last := h.trouble.Swap(new(err.Error())); last == nil || *last != err.Error() {
		h.o.Log.Error("the list of pairs has a fault", "error", err)
	}
}

func (h *Host) close() error {
	for _, l := range []net.Listener{h.port, h.metrics} {
		if l != nil {
			l.Close()
		}
	}
	if h.service == nil {
		return nil
	}
	closed := make(chan error, 1)
	go func() { closed <- h.service.Close() }()
	select {
	case err := <-closed:
		return err
	case <-time.After(stopPatience):
		return errors.New("gave up waiting for the disk; all that was confirmed is on it")
	}
}
