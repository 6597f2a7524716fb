package agent

import (
	"context"
	"fmt"
	"net"
	"os"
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
type source struct {
	settings, standInHost, standIn, lastHost, lastStandIn string
	givenUp                                               bool // the stand-in
}

// configure keeps a copy's file in step with its order, and with any settings that it could start with. What a side can't reload waits for a restart.
func (t *tender) configure(ctx context.Context, view directory.View) error {
	fleet, own := t.notices.Settings(""), t.notices.Settings(t.pair)
	order := view.Pairs[t.pair].Order
	standIn := standInAt(view.Hosts[order.StandIn])
	// An order keeps a lost one if there is no other. A side would wait for that for good, and one that is started with none needs a restart to get one.
	givenUp := view.HasGivenUp(order.StandIn) && (t.copy.Peer == healing.Safe || t.configured.givenUp)
	last := t.lastStandIn(view)
	from := source{config.SettingsID(fleet, own), order.StandIn, standIn, last, standInAt(view.Hosts[last]), givenUp}
	if from == t.configured {
		return nil
	}
	var standIns []string
	switch {
	case givenUp:
	case standIn != "":
		standIns = []string{standIn}
	default:
		if last, err := config.Load(t.home.Config()); err == nil {
			standIns = last.StandIn // which may yet have the last copy of some change
		}
	}
	text, err := render(t.host, t.home, t.place, fleet, own)
	if err == nil && from.settings != t.configured.settings {
		err = t.trial.run(ctx, t.runner, t.process(), t.home, text)
	}
	if no := refusalOf(from.settings, err); no != t.refuses {
		if t.refuses = no; no.Why != "" {
			t.Log.Error("a side could not start with the settings, and keeps its last", "pair", t.pair, "error", err)
		}
		t.wake.ring()
	}
	if err != nil { // the order still counts, and the settings are tried again
		last, missing := os.ReadFile(t.home.Config())
		if missing != nil {
			return fmt.Errorf("can't take the settings: %w", err)
		}
		text, from.settings = last, ""
	}
	if text, err = config.WithStandIns(text, standIns, from.lastStandIn); err != nil {
		return err
	}
	changed, err := update(t.home.Config(), text, forSide)
	if t.unread = t.unread || changed; err == nil {
		t.configured = from
	}
	return err
}

// lastStandIn returns the order's, unless the side has had one that a restore has taken out of that.
func (t *tender) lastStandIn(view directory.View) string {
	had := []string{t.configured.standInHost, t.configured.lastHost}
	if t.configured == (source{}) {
		if file, err := config.Load(t.home.Config()); err == nil {
			had = hostsAt(view, append(file.StandIn, file.LastStandIn))
		}
	}
	if i := slices.IndexFunc(had, func(host string) bool { return view.MustRead(t.pair, t.copy, host) }); i >= 0 {
		return had[i]
	}
	return view.Pairs[t.pair].Order.LastStandIn
}

func hostsAt(view directory.View, standIns []string) (hosts []string) {
	for _, address := range standIns {
		for name, h := range view.Hosts {
			if address != "" && standInAt(h) == address {
				hosts = append(hosts, name)
			}
		}
	}
	return hosts
}

// checkStart comes before a side that runs is stopped for a restart.
func (t *tender) checkStart(ctx context.Context) error {
	text, err := os.ReadFile(t.home.Config())
	if err == nil {
		err = t.trial.run(ctx, t.runner, t.process(), t.home, text)
	}
	if err != nil {
		return fmt.Errorf("it is not restarted, as it might not start: %w", err)
	}
	return nil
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

// render returns a configuration with no stand-in, or a refusal.
func render(h Host, home Home, p place, texts ...string) ([]byte, error) {
	settings, err := config.ParseSettings(texts...)
	if err != nil {
		return nil, refusal{err}
	}
	pair := home.pair()
	folders := p.folders(pair)
	own := map[string]any{"side": p.Side.String(), "pair": pair, "host": h.Name, "host_address": h.Address, "data": folders[0],
		"witness": filepath.Join(home.path(ownDir), witnessFile), "peer.key_file": home.path(pairKeyFile), "directory.endpoints": h.Endpoints,
		"admin.hosts": []string{h.Address}}
	lists := map[string][]string{"volumes": folders[1:]}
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
	if d := authority.Reach(h.Endpoints, home.authority(), home.path(credentialFile)); d.CAFile != "" {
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
	text, err := settings.Render(own)
	if err != nil {
		return nil, refusal{err}
	}
	return text, nil
}

// authority returns the path of the fleet's certificate.
func (h Home) authority() string {
	return filepath.Join(filepath.Dir(filepath.Dir(string(h))), authority.CAFile)
}

// Sample returns the configuration that some settings would give a side, or why no side could have them.
func Sample(texts ...string) (*config.Config, error) {
	home := State("/state").Home("pair")
	text, err := render(Host{Name: "host", Address: "host", Port: DefaultPort, Endpoints: []string{"https://etcd:2379"}}, home, place{Volume: "/volume"}, texts...)
	if err != nil {
		return nil, err
	}
	return config.Parse(home.Config(), text)
}
