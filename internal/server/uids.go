package server

import (
	"context"
	"fmt"

	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/renumber"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/amount"
)

// watchUIDs has status say what clients may meet in their folders' UIDs, until the node is closed.
func (s *Server) watchUIDs(n *node.Node) *renumber.Renumberer {
	renumberer := renumber.New(n)
	s.monitor.AddFindings(func() []status.Finding { return s.uidFindings(n, renumberer.Summary()) })
	go func() {
		ctx, release := n.UntilClosed(context.Background())
		defer release()
		renumberer.Run(ctx)
	}()
	return renumberer
}

func (s *Server) uidFindings(n *node.Node, wide renumber.Summary) (all []status.Finding) {
	disk := n.Disk()
	if wide.Folders > 0 {
		var names []string
		for _, f := range wide.Some {
			names = append(names, f.Folder+" of "+s.accounts.NameNow(f.Account))
		}
		all = append(all, status.Finding{Kind: "wide-uid-gaps", Text: fmt.Sprintf(
			"a jump has left millions of UIDs unused in %s, which stops some webmail: %s; see `twinbox renumber --list`",
			amount.Count(wide.Folders, "folder"), amount.Some(names, wide.Folders, "folder"))})
	}
	if hidden := len(disk.Withdrew); hidden > 0 && !n.Contact().Linked {
		all = append(all, status.Finding{Kind: "withdrawn-uids", Health: status.Warning, Text: fmt.Sprintf(
			"it has withdrawn the UIDs of %s that it could not read, and the peer may not know: "+
				"if this machine is lost with its witness before they link, have clients fetch their folders again", amount.Count(hidden, "message"))})
	}
	return all
}
