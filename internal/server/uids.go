package server

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/renumber"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/replication/registrar"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/replication/standin"
	"twinbox.dev/twinbox/internal/support/amount"
)

// directoryBlip outlasts an election or a restart of etcd. A healing takes hours, and a wide jump stops some clients for good.
const directoryBlip = 5 * time.Minute

// limits offers a fleet's directory as the registrar, or else the stand-ins on third machines. It has a client of its own for each of those.
func (s *Server) limits() (l replica.Limits, clients []*standin.Client) {
	c := s.config
	l = replica.Limits{LeastAllowance: uint64(c.UIDs.LeastAllowance)}
	if s.directory != nil {
		l.Registrars = []registrar.Offer{{Name: "the directory", Registrar: directory.Registrar{Client: s.directory, Pair: c.Pair}}}
		if c.HostAddress != "" { // as an agent gives it
			l.Insist = directoryBlip
		}
		return l, nil
	}
	nameOf := func(address string) string {
		if !isThirdMachine(address, c.Peer.Address) {
			return ""
		}
		return address
	}
	for _, address := range c.StandIn {
		client := standin.NewClient(standin.ClientOptions{Address: address, Keys: s.pairKeys})
		clients, l.Registrars = append(clients, client), append(l.Registrars, registrar.Offer{
			Name: nameOf(address), NameNow: func() string { return nameOf(client.Address()) }, Registrar: standin.Registrar(client, s.pairKeys)})
	}
	return l, clients
}

// isThirdMachine rules out a stand-in that would be lost with the peer, which rules out ours in turn. On loopback each side
// would mean another by the same name, unless the whole pair is on one machine.
func isThirdMachine(standIn, peer string) bool {
	host, _, _ := net.SplitHostPort(standIn)
	peerHost, _, _ := net.SplitHostPort(peer)
	return config.IsLoopback(peerHost) || host != peerHost && !config.IsLoopback(host)
}

// watchUIDs has status say what clients may meet in their folders' UIDs, until the node is closed.
// Until it is stopped, it also follows which accounts are the public ones.
func (s *Server) watchUIDs(n *node.Node) (stop func()) {
	renumberer := renumber.New(n)
	s.monitor.AddFindings(func() []status.Finding { return s.uidFindings(n, renumberer.Summary()) })
	go func() {
		ctx, release := n.UntilClosed(context.Background())
		defer release()
		renumberer.Run(ctx)
	}()
	s.publics.Open(renumberer, filepath.Join(s.config.Data, "public-accounts"), s.log)
	if s.config.Sharing.Public == "" {
		return func() {}
	}
	return inBackground(func(ctx context.Context) {
		s.publics.Follow(ctx, s.manager(n).Names, func(user string) (string, bool) {
			public, here := s.accounts.Here(s.config.Sharing.PublicOf(user))
			return public.Key(), here
		})
	})
}

func (s *Server) uidFindings(n *node.Node, wide renumber.Summary) (all []status.Finding) {
	disk := n.Disk()
	if wide.Folders > 0 {
		var names []string
		for _, f := range wide.Some {
			names = append(names, f.Folder+" of "+s.accounts.NameNow(f.Account))
		}
		some := amount.Some(names, wide.Folders, "folder")
		all = append(all, status.Finding{Kind: "wide-uid-gaps", Names: some, Text: fmt.Sprintf(
			"a jump has left millions of UIDs unused in %s, which stops some webmail: %s; see `twinbox renumber --list`",
			amount.Count(wide.Folders, "folder"), some)})
	}
	if trouble := n.Status().RegistrarTrouble; trouble != nil && disk.Limits.Registrar != "" {
		all = append(all, status.Finding{Kind: "registrar", Text: fmt.Sprintf(
			"its registrar, %s, is of no use for now, so a lost disk would make UIDs jump by millions: %v", disk.Limits.Registrar, trouble)})
	}
	if len(s.config.StandIn) > 0 && disk.Limits.Least != 0 && disk.Limits.Registrar == "" {
		all = append(all, status.Finding{Kind: "registrar",
			Text: "the pair has no registrar, as the sides' stand_in lists have no address of a third machine in common"})
	}
	if hidden := len(disk.Withdrew); hidden > 0 && !n.Contact().Linked {
		all = append(all, status.Finding{Kind: "withdrawn-uids", Health: status.Warning, Text: fmt.Sprintf(
			"it has withdrawn the UIDs of %s, and the peer may not know: "+
				"if this machine is lost with its witness before they link, have clients fetch their folders again", amount.Count(hidden, "message"))})
	}
	return all
}
