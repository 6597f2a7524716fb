package agent

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/authority"
	"twinbox.dev/twinbox/internal/fleet/directory"
)

// services has a side's ports, in their order.
var services = append([]string{"imap", "lmtp", "admin", "peer"}, config.OptionalServices...)

// port counts from the host's first.
func (p place) port(service string) int {
	return 2 + p.Slot*portsEach + slices.Index(services, service)
}

// source is what a configuration was made from.
type source struct{ settings, standInHost, standIn, lastStandIn string }

// configure keeps a copy's file in step with the settings and its order. What a side can't reload waits for a restart.
func (t *tender) configure(ctx context.Context, view directory.View) error {
	fleet, own := t.notices.Settings(""), t.notices.Settings(t.pair)
	order := view.Pairs[t.pair].Order
	standIn := standInAt(view.Hosts[order.StandIn])
	from := source{config.SettingsID(fleet, own), order.StandIn, standIn, standInAt(view.Hosts[order.LastStandIn])}
	if from == t.configured {
		return nil
	}
	var standIns []string
	if standIn != "" {
		standIns = []string{standIn}
	} else if last, err := config.Load(t.home.Config()); err == nil {
		standIns = last.StandIn // which may yet have the last copy of some change
	}
	text, err := render(t.host, t.home, t.place, standIns, from.lastStandIn, fleet, own)
	if err != nil {
		return fmt.Errorf("can't take the settings: %w", err)
	}
	changed, err := update(t.home.Config(), text, forSide)
	if t.unread = t.unread || changed; err == nil {
		t.configured = from
	}
	return err
}

// reload is for a side that runs.
func (t *tender) reload(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	if err := t.probe.side.Reload(ctx); err != nil {
		return fmt.Errorf("it can't take the settings: %w", err)
	}
	t.unread = false
	t.wake.ring()
	return nil
}

// standInAt returns the address of a host's, or "".
func standInAt(h healing.Host) string {
	name, port, _ := net.SplitHostPort(h.Report.Address)
	if n, err := strconv.Atoi(port); err == nil {
		return net.JoinHostPort(name, strconv.Itoa(n+standInPort))
	}
	return ""
}

func render(h Host, home Home, p place, standIns []string, lastStandIn string, texts ...string) ([]byte, error) {
	settings, err := config.ParseSettings(texts...)
	if err != nil {
		return nil, err
	}
	pair := home.pair()
	folders := p.folders(pair)
	own := map[string]any{"side": p.Side.String(), "pair": pair, "host": h.Name, "host_address": h.Address, "data": folders[0],
		"witness": filepath.Join(home.path(ownDir), witnessFile), "peer.key_file": home.path(pairKeyFile), "directory.endpoints": h.Endpoints,
		"admin.hosts": []string{h.Address}}
	if lastStandIn != "" && !slices.Contains(standIns, lastStandIn) {
		own["last_stand_in"] = lastStandIn
	}
	lists := map[string][]string{"volumes": folders[1:], "stand_in": standIns}
	if p.Adopted != nil {
		lists["volumes"], lists["cold_volumes"] = p.Adopted.Volumes, p.Adopted.Cold
	} else if p.Hot {
		lists["volumes"], lists["cold_volumes"] = nil, folders[1:]
	}
	for key, list := range lists {
		if len(list) > 0 {
			own[key] = list
		}
	}
	if p.Adopted != nil && p.Adopted.Peer != "" { // until that has registered
		own["peer.address"] = p.Adopted.Peer
	}
	ca := filepath.Join(filepath.Dir(filepath.Dir(string(home))), authority.CAFile)
	if d := authority.Reach(h.Endpoints, ca, home.path(credentialFile)); d.CAFile != "" {
		own["directory.ca_file"], own["directory.cert_file"], own["directory.key_file"] = d.CAFile, d.CertFile, d.KeyFile
	}
	for _, service := range services {
		if !slices.Contains(config.OptionalServices, service) || slices.Contains(settings.Services, service) {
			own[service+".listen"] = h.bind(p.port(service))
		}
	}
	if h.Listen != "" && !config.IsLoopback(h.Listen) { // the agent calls from there
		own["admin.allow"] = []string{h.Listen}
	}
	return settings.Render(own)
}

// CheckSettings says why no side could have some.
func CheckSettings(texts ...string) error {
	_, err := render(Host{Name: "host", Address: "host", Port: DefaultPort, Endpoints: []string{"https://etcd:2379"}}, State("/state").Home("pair"), place{Volume: "/volume"}, nil, "", texts...)
	return err
}
