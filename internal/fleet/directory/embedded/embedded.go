// Package embedded runs a directory of one etcd member inside this process, for trying things on one machine.
package embedded

import (
	"errors"
	"fmt"
	"net/url"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

// Options says where the member keeps its data, and how it is reached.
type Options struct {
	Dir    string
	Listen string            // a host and a port
	TLS    transport.TLSInfo // empty for none
	Token  string            // from which a new cluster gets its number
}

// Server is a running member.
type Server struct {
	etcd    *embed.Etcd
	clients *grpc.Server
}

// Start returns once the member answers.
func Start(o Options) (*Server, error) {
	address := url.URL{Scheme: "http", Host: o.Listen}
	if !o.TLS.Empty() {
		address.Scheme = "https"
	}
	c := embed.NewConfig()
	c.Dir, c.ClientTLSInfo = o.Dir, o.TLS
	c.InitialClusterToken += o.Token
	c.ListenClientUrls, c.AdvertiseClientUrls = []url.URL{address}, []url.URL{address}
	if !o.TLS.Empty() { // on a port that it shares with HTTP, gRPC can't end a connection, and Close waits for a client that has died
		c.ListenClientHttpUrls = []url.URL{{Scheme: "https", Host: "127.0.0.1:0"}}
	}
	c.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}} // there are no peers
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	c.EnableGRPCGateway = false
	c.QuotaBackendBytes = 8 << 30
	c.AutoCompactionMode, c.AutoCompactionRetention = embed.CompactorModePeriodic, "1h"
	ready := make(chan *grpc.Server, 1)
	c.ServiceRegister = func(clients *grpc.Server) { ready <- clients } // once, when the member is ready
	e, err := embed.StartEtcd(c)
	if err != nil {
		return nil, fmt.Errorf("starting the directory in %s: %w", o.Dir, err)
	}
	select {
	case clients := <-ready:
		return &Server{e, clients}, nil
	case <-time.After(5 * time.Minute):
		e.Close()
		return nil, fmt.Errorf("the directory in %s did not come up", o.Dir)
	}
}

// Restart is Start for an address that this process has just had. A child that was forked meanwhile holds a copy of the old listener, until it runs its program.
func Restart(o Options) (*Server, error) {
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if s, err := Start(o); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return s, err
		}
	}
}

// Close stops the member at once.
func (s *Server) Close() {
	s.clients.Stop() // or Close might wait 7 s for the watchers
	if s.etcd.Server.AuthStore().IsAuthEnabled() {
		// etcd renews a lease in a goroutine that nothing waits for, and that panics if it looks up its user once the database is closed.
		time.Sleep(100 * time.Millisecond)
	}
	s.etcd.Server.HardStop()
	s.etcd.Close()
}

// Revision returns that of the last change.
func (s *Server) Revision() int64 { return s.etcd.Server.KV().Rev() }
