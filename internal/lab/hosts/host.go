package hosts

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"twinbox.dev/twinbox/internal/lab/sites"
)

// A Host is one machine of a Fleet.
type Host struct {
	*sites.Host
	Name, SiteName string
	// State and Volume are its disks.
	State, Volume string

	fleet *Fleet
	agent *exec.Cmd // nil while it is stopped
}

// AddHost joins a new one, and starts its agent.
func (f *Fleet) AddHost(ctx context.Context, site string) (_ *Host, err error) {
	name := fmt.Sprint("h", len(f.Hosts)+1)
	h := &Host{Name: name, SiteName: site, State: f.path(name, "state"), Volume: f.path(name, "volume"), fleet: f}
	if h.Host, err = f.Net.Add(site); err != nil {
		return nil, err
	}
	f.Hosts = append(f.Hosts, h)
	if err := os.MkdirAll(h.Volume, 0o755); err != nil {
		return nil, err
	}
	_, err = h.Run(ctx, h.fleet.opts.Program, "host", "join", "--token-file", f.path("token"), "--name", name, "--site", site,
		"--state", h.State, "--volume", h.Volume, "--address", h.Address, "--runner", "children", "--system-disk")
	if err != nil {
		return nil, err
	}
	return h, h.StartAgent()
}

// Host returns nil if there is none of that name.
func (f *Fleet) Host(name string) *Host {
	if i := slices.IndexFunc(f.Hosts, func(h *Host) bool { return h.Name == name }); i >= 0 {
		return f.Hosts[i]
	}
	return nil
}

// In returns the addresses of a site's hosts.
func (f *Fleet) In(site string) (addresses []string) {
	for _, h := range f.Hosts {
		if h.SiteName == site {
			addresses = append(addresses, h.Address)
		}
	}
	return addresses
}

// Command returns one for Start. It has none of the operator's credentials.
func (h *Host) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), h.fleet.opts.Env...)
	return cmd
}

// Run runs a program on the host, and returns its standard output.
func (h *Host) Run(ctx context.Context, program string, args ...string) (string, error) {
	cmd := h.Command(ctx, program, args...)
	return output(cmd, func() error { return h.Start(cmd) })
}

// StartAgent also plugs the host in.
func (h *Host) StartAgent() error {
	h.fleet.Net.Unplug(h.Host, false)
	cmd := h.Command(context.Background(), h.fleet.opts.Program, "host", "run", "--state", h.State)
	err := background(cmd, h.fleet.path(h.Name+".log"), func() error { return h.Start(cmd) })
	if err == nil {
		h.agent = cmd
	}
	return err
}

// KillAgent kills only that. Its children then end by themselves.
func (h *Host) KillAgent() {
	if h.agent != nil {
		_ = h.agent.Process.Kill() // it may have ended
		_ = h.agent.Wait()         // its log says how
		h.agent = nil
	}
}

// Crash silences the host, and kills all that runs there. Its disks stay, with all that was written.
func (h *Host) Crash() {
	h.fleet.Net.Unplug(h.Host, true)
	h.Kill()
	h.KillAgent()
}

// Destroy is Crash, and the disks go too. Only its logs are kept, elsewhere.
func (h *Host) Destroy() error {
	h.Crash()
	logs, _ := filepath.Glob(filepath.Join(h.State, "sides", "*", "log")) // the pattern is good
	for _, log := range logs {
		if err := os.Rename(log, h.fleet.path(h.Name+"-"+filepath.Base(filepath.Dir(log))+".log")); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(h.State), os.RemoveAll(h.Volume))
}

// CutOff parts the host from the other hosts and the directory, until the switch is healed. Clients still reach it.
func (h *Host) CutOff() {
	f := h.fleet
	f.Net.Cut([]string{h.Address}, slices.Concat(f.In(Sites[0]), f.In(Sites[1]), []string{f.Net.Services}))
}
