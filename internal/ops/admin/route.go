package admin

import (
	"context"
	"fmt"
	"net/http"

	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// serverHeader, in an answer from /readyz, names the server. A pair's key alone doesn't tell its sides apart, nor a replaced machine from its successor.
const serverHeader = "Twinbox-Server"

// NameOf names a running server.
func NameOf(n *node.Node) string {
	disk := n.Disk()
	return serverName(disk.Side.String(), replica.MachineName(&disk))
}

func serverName(side, machine string) string {
	return fmt.Sprintf("side %s, machine %s", side, machine)
}

// Reaches asks as a router does, and fails unless it is the named server that answers.
func (c Client) Reaches(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, sidePatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+c.Address+"/readyz?own", nil)
	if err != nil {
		return err
	}
	response, err := c.Via.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if other := response.Header.Get(serverHeader); other != "" && other != name { // 1.2.0 doesn't say
		return fmt.Errorf("%s answers there", other)
	}
	return nil
}

// RouteKind is the kind of a finding that Unroutable makes.
const RouteKind = "route"

// Unroutable says that an address in the directory doesn't lead to its side.
func Unroutable(service, address string, why error) status.Finding {
	return status.Finding{Kind: RouteKind, Health: status.Warning, Text: fmt.Sprintf("the directory's %s address for it, %s, doesn't lead to it (%v), "+
		"so routers can't use it: don't stop its peer; see `twinbox pair add --replace`, and check admin.allow and any firewall", service, address, why)}
}

// CheckRoutes tries each side that is up at its address in the directory, as an answer through its peer says nothing of that.
func CheckRoutes(ctx context.Context, p status.Pair, servers [2]Client) status.Pair {
	sides, found := p.Sides, false
	for i, s := range sides {
		if s.Error != "" || s.Finds(RouteKind) {
			continue
		}
		if err := servers[i].Reaches(ctx, serverName(s.Side, s.Machine)); err != nil {
			sides[i].Findings, found = append(s.Findings, Unroutable("admin", servers[i].Address, err)), true
		}
	}
	if !found {
		return p
	}
	return status.Judge(p.Name, sides)
}
