// Package server runs one side of a pair: a node, with IMAP, LMTP and the admin port in front of it.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/lastlogin"
	"twinbox.dev/twinbox/internal/accounts/quota"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/accounts/userdb"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/fleet/usher"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/frontend/lmtp"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/frontend/sieve/filter"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/renumber"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/contention"
	"twinbox.dev/twinbox/internal/support/logqueue"
	"twinbox.dev/twinbox/internal/support/memory"
	"twinbox.dev/twinbox/internal/support/uptime"
)

const (
	// drainTime is the most that a stop spends on sending a crowd away. With stopPatience and the 15 s for handing over mail, it must fit in exitPatience.
	drainTime = 6 * time.Second
	// stopPatience is how long commands that are under way may take, once we are told to stop.
	stopPatience = 3 * time.Second
	// exitPatience is how long a stop waits for the disk. The last words to the directory and the logs can add 4 s, and the shipped systemd unit allows 30 s.
	exitPatience = 25 * time.Second
)

// Server is a configuration with the files that it names read and found good.
type Server struct {
	// ConfigFile, if set before Run, is what Reload reads.
	ConfigFile string
	// DiskWarning, if set before Run, is the percentage of the disk from which status warns.
	DiskWarning uint
	// Demo is the address of the controls of `twinbox up`, if that started the server.
	Demo string
	// Unhurried lasts for as long as a stop may send its clients away gradually.
	Unhurried context.Context

	config   *config.Config                // as at the start
	latest   atomic.Pointer[config.Config] // as at the last Reload
	log      *slog.Logger
	logQueue *logqueue.Queue
	mailLog  *maillog.Log
	version  string
	keys     *access.KeyFiles
	accounts *auth.Accounts
	database *userdb.DB // nil if there is none
	masters  *auth.File // nil if there are none
	filter   *filter.Filter
	fairness *fairness.Pool
	monitor  *status.Monitor
	tls      *tls.Config // nil without a certificate

	certificates  *listen.Certificates
	proofsInDoubt bell
	lastLogins    *lastlogin.Book
	publics       renumber.Publics

	domains        quota.Domains
	domainsInDoubt bell
	recordTaken    bell
	warnings       *quota.Warnings
	reloading      sync.Mutex
	standIns       atomic.Pointer[standInClients]
	reweighed      quota.Changes

	roster       *roster.Roster              // nil in a fleet
	syncAccounts func(context.Context) error // likewise

	directory   *directory.Client // nil for a lone pair, as are those below
	portion     *directory.Portion
	keyring     *directory.Keyring
	unannounced atomic.Bool
	lone        lonePast
	mover       *move.Server
	usher       *usher.Usher
	peersSeat   atomic.Pointer[seating.Seat] // as the record on our disk has it
}

// New reads the key, the accounts and the certificate. It opens no port and writes nothing.
func New(c *config.Config, version string, logTo io.Writer) (*Server, error) {
	s := &Server{Unhurried: context.Background(), config: c, logQueue: logqueue.New(logTo), version: version, proofsInDoubt: make(bell, 1)}
	s.domainsInDoubt, s.recordTaken = make(bell, 1), make(bell, 1)
	s.latest.Store(c)
	s.log = slog.New(s.logHandler(s.logQueue, s.logLevel, nameAccount))
	keys, keyErr := access.OpenKeyFiles(c, s.log)
	s.fairness = fairness.NewPool(fairness.Limits{
		Cores: c.Fairness.Cores, LoginRate: c.Fairness.LoginRate, Lease: c.Peer.Lease.Duration,
		Memory: int64(c.Fairness.Memory), Upload: int64(c.Fairness.Upload), UploadRate: int64(c.Fairness.UploadRate),
	})
	source, sourceErr := s.openAccounts()
	secure, tlsErr := listen.TLS(c.TLS, s.log)
	if err := errors.Join(keyErr, sourceErr, tlsErr, s.openFilter()); err != nil {
		return nil, err
	}
	s.keys, s.accounts, s.tls, s.certificates = keys, s.newAccounts(source), secure.Config, secure
	s.accounts.RememberLogins(c.Login.Remember.Duration)
	s.accounts.SetFailureLimits(auth.FailureLimits{
		NameAndAddress: c.Login.MaxFailures, Address: c.Login.MaxAddressFailures, Name: c.Login.MaxAccountFailures,
	})
	if err := s.openLogins(); err != nil {
		return nil, err
	}
	return s, nil
}

// Run serves until ctx ends, and then stops in good order. The process must then exit or, after store.ErrDamaged, start afresh.
func (s *Server) Run(ctx context.Context) error {
	defer s.logQueue.Flush(flushPatience)
	s.warnOfExposures()
	if !s.outwaitEarlierRestore(ctx) {
		return nil
	}
	// The ports come first, so that a start which fails on one has not touched the disk.
	// The clients' stay closed while the store opens and the link comes up: a client that is refused goes to the other side, and one that is not would wait.
	ports := s.ports()
	defer ports.close()
	if err := ports.free(listen.Free); err != nil {
		return err
	}
	if err := ports.open(ports.peer); err != nil {
		return err
	}
	c := s.config
	testimony, heard := s.testimony(ctx)
	warning := make(chan struct{}) // closed once s.warnings is set
	standIns, limits, closeStandIns := s.connectStandIns()
	defer closeStandIns()
	options := node.Options{
		Uptime: uptime.Read, HostCrowded: new(contention.Gauge).Crowded, Burst: memory.Burst,
		Side: c.Side(), FS: vfs.Default, Data: c.Data, Witness: c.Witness, Testimony: testimony, Gate: s.gate(),
		Keys: s.pairKeys, PeerListener: ports.peer, LocatePeer: s.peerAddress, Lease: c.Peer.Lease.Duration, Wait: c.Peer.Wait.Duration,
		RetryWindow: c.RetryWindow.Duration, KeepTombstones: c.KeepTombstones.Duration, ScrubInterval: c.ScrubInterval.Duration,
		KeepDeleted: c.KeepDeleted.Duration, MaxHeld: int64(c.MaxHeldSize),
		Volumes: c.Volumes, Cold: c.ColdVolumes, ColdAfter: c.ColdAfter.Duration, VolumeGrace: c.VolumeGrace.Duration, SharedDisks: c.Host != "", Cache: int64(c.CacheSize), DiskBudget: int64(c.DiskBudget), Log: s.log,
		Filter: s.filter, Weighed: s.weighed, Filling: s.filling(warning), AwaitScripts: len(c.Sieve.Listen) > 0,
		NoSearchIndex: !c.SearchIndex, IndexingShare: s.fairness.Chore,
		Unproven: backup.PlacedByHand(c.Data), StandIns: standIns, Limits: limits, Seat: c.Seat(),
	}
	if s.roster != nil {
		options.Accepted, options.MayMeet, options.Accounts = s.roster.Prepare, s.roster.MayMeet, s.roster
		options.Memos = roster.Memos{Roster: s.roster}
	}
	tendSeed, err := s.seatSeed(ctx, &options)
	if err != nil {
		return err
	}
	var n *node.Node
	if err := unlessStopped(ctx, stopPatience, func() (err error) {
		n, err = node.Open(options)
		return err
	}); errors.Is(err, errAbandoned) {
		s.log.Info("stopped while opening the data folder: the next start goes on from there")
		return nil
	} else if err != nil {
		return err
	}
	s.keepPrivate(c.Data)
	s.warnings = quota.NewWarnings(c.Quota.Warn, c.Quota.WarnFrom, warnedSide{n, c.Side(), s.accounts}, &s.reweighed, s.log)
	close(warning)
	backup.AuditRestore(c.Data, s.log)
	hearLogins := s.lastLogins.Connect(n.Replica)
	s.mover = s.newMover(n)
	refuted, leaveFleet := s.joinFleet(n, heard)
	var exitBy time.Time // zero unless the stop is an orderly one
	var stopped bool
	defer func() { // last, as what is deferred below may still write its files
		if stopped {
			s.log.Info("stopped")
		}
	}()
	defer func() { leaveFleet(time.Until(exitBy)) }()
	defer s.watch(n)()
	defer tendSeed(n)()
	defer inBackground(hearLogins, s.lastLogins.KeepSaving)()
	stopMailLog := s.keepMailLog(n)
	defer stopMailLog()

	defer s.watchUIDs(n)()
	imapServer, lmtpServer := s.imapServer(n), s.lmtpServer(n)
	defer s.followAccounts(n, imapServer)()
	s.lodgeAccountCommands(n)
	defer s.getBriefed(ctx, n)()
	if err := ports.open(ports.forClients()...); err != nil {
		stopMailLog()
		return errors.Join(err, n.Close())
	}
	stopExpiring := s.keepExpiring(n)
	defer stopExpiring()
	stopWarning := inBackground(s.warnings.Run)
	defer stopWarning()
	stopSummarizing := keepSummarizing(ctx, n)
	policy := s.policy(lmtpServer)
	stopPostfix := s.servePostfix(ports, n, policy)
	pop3Server := s.servePOP3(ports.pop3, n)
	stopSieve := s.serveSieve(ports, n)
	defer stopSieve()
	adminOpen, closeAdmin := context.WithCancel(context.Background())
	defer closeAdmin()
	adminHandler := untilStop(ctx, s.adminHandler(n, policy))
	ended := make(chan error, len(ports.imap)+2)
	for _, l := range ports.imap {
		go func() { ended <- l.serve(imapServer) }()
	}
	go func() { ended <- lmtpServer.Serve(ports.lmtp) }()
	go func() { ended <- s.adminGate().Serve(adminOpen, ports.admin, adminHandler) }()
	s.log.Info("serving", "version", s.version, "side", c.SideName, "imap", ports.imap[0].Addr().String(),
		"lmtp", ports.lmtp.Addr().String(), "admin", ports.admin.Addr().String())

	select {
	case <-ctx.Done():
	case <-refuted:
		return errRefuted
	case err := <-ended:
		return fmt.Errorf("a port has failed: %w", err)
	case err := <-n.Failed():
		// After a failed fsync nothing more may be written, so there is no orderly way out.
		return fmt.Errorf("stopping at once, as the mail store has failed: %w", err)
	}

	// Clients go first: the node hands back its lease, after which it may show nothing.
	s.log.Info("stopping")
	exitBy = time.Now().Add(exitPatience)
	patience, cancel := context.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	var stopping sync.WaitGroup
	stopping.Go(stopPostfix)
	stopping.Go(stopExpiring)
	stopping.Go(stopWarning)
	stopping.Go(stopSummarizing)
	stopping.Go(stopSieve)
	stopping.Go(func() { s.stopIMAP(imapServer, closeAdmin) })
	stopping.Go(func() { pop3Server.Shutdown(patience) })
	stopping.Go(func() { lmtpServer.Shutdown(patience) })
	// A command whose change waits for a full or a hung disk can't be cut off, so the limit is on all of it.
	if err := unlessStopped(ctx, exitPatience, func() error {
		stopping.Wait()
		stopMailLog()
		return n.Close()
	}); err != nil {
		return fmt.Errorf("stopping with mail or changes that may be on this disk only: %w", err)
	}
	stopped = true
	return nil
}

func (s *Server) stopIMAP(sessions *imap.Server, drained func()) {
	sessions.Drain(s.Unhurried, drainTime)
	drained()
	patience, cancel := context.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	sessions.Shutdown(patience)
}

var errAbandoned = errors.New("gave up waiting for the disk; all that was confirmed is on it")

// unlessStopped leaves work running if it outlasts ctx by more than the patience. The
// process must then exit, which to the data folder is a crash like any other.
func unlessStopped(ctx context.Context, patience time.Duration, work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(patience):
		return errAbandoned
	}
}

func (s *Server) imapServer(n *node.Node) *imap.Server {
	c := s.config
	return imap.NewServer(imap.Options{
		Store: n, Auth: s.accounts.For(auth.IMAP), TLS: s.tls, Log: s.log, MailLog: s.mailLog, Version: s.version, Fairness: s.fairness, Sharing: s.sharing(),
		PlainFrom: s.among(func(c *config.Config) config.Networks { return c.IMAP.PlainFrom }), CatchingUp: n.CatchingUp, Identity: s.identity,
		Limits: imap.Limits{
			Connections: c.IMAP.MaxConnections, AccountConnections: c.IMAP.MaxAccountConnections, AccountMessages: c.MaxAccountMessages,
			MessageSize: int64(c.MaxMessageSize), IdleTimeout: c.IMAP.IdleTimeout.Duration, Strangers: c.Login.MaxAddressConnections,
		},
	})
}

func (s *Server) lmtpServer(n *node.Node) *lmtp.Server {
	c := s.config
	store, recipients := backend.Store(n), auth.Source(s.roster)
	if s.mover != nil {
		store, recipients = s.mover.Store(), s.mover
	}
	return lmtp.NewServer(lmtp.Options{
		Store: store, Recipients: s.newAccounts(recipients), Quota: s.quota(n), Hostname: hostname(), TLS: s.tls, Log: s.log, MailLog: s.mailLog, Answered: s.monitor.Answered,
		MaxConnections: c.LMTP.MaxConnections, MaxRecipients: c.LMTP.MaxRecipients, MaxAccountMessages: c.MaxAccountMessages, Fairness: s.fairness,
		MaxMessageSize: int64(c.MaxMessageSize), IdleTimeout: c.LMTP.IdleTimeout.Duration, IgnoreDetails: !c.LMTP.FileByDetail,
	})
}

func hostname() string {
	name, err := os.Hostname()
	if err != nil {
		return "localhost"
	}
	return name
}
