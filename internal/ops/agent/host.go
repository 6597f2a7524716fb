package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/authority"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/support/memory"
)

// The runners.
const (
	Systemd  = "systemd"
	Children = "children"
)

// Host is what a machine joins with. Those from Metadata on may be left out.
type Host struct {
	Name    string   `json:"name"`
	Site    string   `json:"site"`
	Volumes []string `json:"volumes"`
	Runner  string   `json:"runner"`

	Metadata string `json:"metadata,omitempty"` // a fast disk, for all but the bodies
	Hot      bool   `json:"hot,omitempty"`      // that disk has the recent bodies too, and the volumes are cold
	Address  string `json:"address"`            // by which others reach it
	Listen   string `json:"listen,omitempty"`   // an IP address, or "" for all
	// Port is the agent's. The next is the stand-in's, and each of the Sides then has portsEach.
	Port   int   `json:"port"`
	Sides  int   `json:"sides"`
	Memory int64 `json:"memory,omitempty"` // for all of them; 0 follows the machine

	// SystemDisk is the operator's word that a volume is meant to be on the state's file system. A host on loopback is a trial, and needs none.
	SystemDisk bool `json:"-"`

	Endpoints []string `json:"endpoints"` // the token's
}

const (
	// DefaultPort keeps below those that Linux gives to clients. With DefaultSides, twenty leave room for four of a dead host's.
	DefaultPort, DefaultSides = 7100, 24

	portsEach    = 8
	joinPatience = 30 * time.Second
	leastShare   = 256 << 20
)

// SidesIn returns how many fit in so many ports.
func SidesIn(ports int) int { return (ports - 2) / portsEach }

func (h Host) bind(port int) string  { return net.JoinHostPort(h.Listen, strconv.Itoa(h.Port+port)) }
func (h Host) reach(port int) string { return net.JoinHostPort(h.Address, strconv.Itoa(h.Port+port)) }

// share is each side's memory. A tenth is left for the agent, the stand-in and the system.
func (h Host) share() int64 {
	return max(leastShare, cmp.Or(h.Memory, memory.Total()/10*9)/int64(h.Sides))
}

func (h Host) disks() []string {
	if h.Metadata == "" {
		return h.Volumes
	}
	return append(slices.Clone(h.Volumes), h.Metadata)
}

// complete fills in the defaults, and makes the paths absolute.
func (h *Host) complete(state State) (err error) {
	h.Address, h.Port = cmp.Or(h.Address, h.Name), cmp.Or(h.Port, DefaultPort)
	if h.Listen == "" && net.ParseIP(h.Address).IsLoopback() {
		h.Listen = h.Address
	}
	h.Volumes = slices.Clone(h.Volumes)
	for i := range h.Volumes {
		if h.Volumes[i], err = filepath.Abs(h.Volumes[i]); err != nil {
			return err
		}
	}
	if h.Metadata != "" {
		if h.Metadata, err = filepath.Abs(h.Metadata); err != nil {
			return err
		}
	}
	if h.Sides == 0 {
		h.Sides = int(min(DefaultSides, max(1, cmp.Or(h.Memory, memory.Total())/leastShare)))
	}
	switch {
	case !config.IsHostName(h.Name):
		return fmt.Errorf("%q: a host's name %s or \".\"", h.Name, config.PairNameRule)
	case !config.IsHostName(h.Site):
		return fmt.Errorf("%q: a site's name %s or \".\"", h.Site, config.PairNameRule)
	case !config.IsHost(h.Address) || net.ParseIP(h.Address).IsUnspecified():
		return fmt.Errorf("%q is not a name or an address at which others can reach this host", h.Address)
	case h.Listen != "" && (net.ParseIP(h.Listen) == nil || net.ParseIP(h.Listen).IsUnspecified()):
		return fmt.Errorf("%q is not one IP address to listen at", h.Listen)
	case h.Sides < 1 || h.Port < 1024 || h.Sides > SidesIn(1<<16-h.Port):
		return fmt.Errorf("a host needs 2 ports, and %d more for each side, between 1024 and 65535", portsEach)
	case h.Memory != 0 && h.Memory < leastShare*int64(h.Sides):
		return fmt.Errorf("%d sides need %v of memory at the least", h.Sides, config.Size(leastShare*h.Sides))
	case h.Runner != Systemd && h.Runner != Children:
		return fmt.Errorf("the runner must be %s or %s", Systemd, Children)
	case len(h.Volumes) == 0:
		return errors.New("a host needs a volume")
	}
	return state.checkApart(*h)
}

// checkApart refuses folders that lie in one another, as a wipe empties an adopted side's, whatever is in them. more are of one that is about to be adopted.
func (s State) checkApart(h Host, more ...string) error {
	owners := [][]string{more, {string(s)}}
	for _, path := range h.disks() {
		owners = append(owners, []string{path})
	}
	homes, err := s.homes()
	for _, home := range homes {
		var p place
		if readJSON(home.path(placeFile), &p) == nil && p.Adopted != nil {
			owners = append(owners, p.folders(home.pair()))
		}
	}
	for i, folders := range owners {
		others := slices.Concat(slices.Concat(owners[:i], owners[i+1:])...)
		for _, inner := range folders {
			if j := slices.IndexFunc(others, func(outer string) bool { return liesIn(inner, outer) }); j >= 0 {
				return fmt.Errorf("%s lies in %s: the volumes, the state and each adopted side must have a folder of their own", inner, others[j])
			}
		}
	}
	return err
}

func liesIn(inner, outer string) bool {
	resolve := func(path string) string {
		if target, err := filepath.EvalSymlinks(path); err == nil {
			path = target
		}
		return strings.TrimSuffix(path, "/") + "/"
	}
	return strings.HasPrefix(resolve(inner), resolve(outer))
}

// Join registers a machine with a token's fleet, and writes its state. It may be repeated, as after a crash or to add a volume.
func Join(ctx context.Context, dir string, token authority.Token, h Host) error {
	state, lock, err := openState(dir, true)
	if err != nil {
		return err
	}
	defer lock.Close()
	h.Endpoints = token.Endpoints
	if err := h.complete(state); err != nil {
		return err
	}
	if err := state.checkChange(h, token); err != nil {
		return err
	}
	for _, path := range h.disks() {
		if err := checkVolume(path, h.Name); err != nil {
			return err
		}
		if state.SharesDisk(path) && checkMounted(path, h.Name) != nil && !h.SystemDisk && !config.IsLoopback(h.Address) {
			return fmt.Errorf("%s is on the same file system as %s, so its mail would lie beside the witnesses: mount its disk, or if that is meant, add --system-disk", path, state)
		}
	}
	if !exists(state.path(hostKeyFile)) {
		if err := writeFile(state.path(hostKeyFile), config.NewKey(), secret); err != nil {
			return err
		}
	}
	we, err := state.identity()
	if err != nil {
		return err
	}
	terms := healing.Terms{Site: h.Site}
	for _, path := range h.Volumes {
		usage, _ := vfs.Default.GetDiskUsage(path) // one that fails counts for nothing
		terms.Size += int64(usage.TotalBytes)
	}
	badge, err := state.askToJoin(ctx, token, directory.Holder{Name: h.Name, Key: we.Keys[0]}, terms)
	if err != nil {
		return err
	}
	for _, path := range h.disks() {
		if err := labelVolume(path, h.Name); err != nil {
			return err
		}
	}
	if err := writeFile(state.path(credentialFile), authority.Credential(badge, we.Certificate.PrivateKey), secret); err != nil {
		return err
	}
	return writeJSON(state.path(hostFile), h)
}

// SharesDisk reports whether a folder is on the state's file system, as a bare mount point is.
func (s State) SharesDisk(path string) bool {
	return disk.Device(vfs.Default, path) == disk.Device(vfs.Default, string(s))
}

// checkChange refuses what would cut a host off from the sides that it has.
func (s State) checkChange(next Host, token authority.Token) error {
	last, err := s.Host()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if ca, err := os.ReadFile(s.path(authority.CAFile)); err == nil && string(ca) != token.CA {
		return fmt.Errorf("%s is of a host of another fleet", s)
	}
	if last.Name != next.Name {
		return fmt.Errorf("%s is of the host %s, which can't be renamed", s, last.Name)
	}
	for _, path := range next.disks() {
		if slices.Contains(last.disks(), path) && checkMounted(path, last.Name) != nil && s.SharesDisk(path) {
			return fmt.Errorf("%s is on the system disk, and no longer the volume that was there: mount its disk, or leave it out", path)
		}
	}
	homes, err := s.homes()
	for _, home := range homes {
		var p place
		switch err := readJSON(home.path(placeFile), &p); {
		case err != nil:
			return err
		case p.Slot >= next.Sides, last.Runner != next.Runner, last.Port != next.Port, last.Listen != next.Listen:
			return fmt.Errorf("a side of %s is here: drain the host before you give it another runner, other ports, or fewer sides", home.pair())
		case slices.ContainsFunc(p.disks(), func(path string) bool {
			return !slices.Contains(next.disks(), path) && checkMounted(path, last.Name) == nil
		}):
			return fmt.Errorf("a side of %s is on %s: name that again, or drain the host first", home.pair(), strings.Join(p.disks(), " and "))
		}
	}
	return err
}

func (s State) askToJoin(ctx context.Context, token authority.Token, we directory.Holder, terms healing.Terms) ([]byte, error) {
	credential := s.path("token.pem")
	defer os.Remove(credential)
	if err := errors.Join(writeFile(s.path(authority.CAFile), []byte(token.CA), public), writeFile(credential, token.Credential(), secret)); err != nil {
		return nil, err
	}
	c, err := directory.Open(authority.Reach(token.Endpoints, s.path(authority.CAFile), credential))
	if err != nil {
		return nil, err
	}
	defer c.Close()
	badge, err := we.Join(ctx, c, terms, joinPatience)
	switch {
	case directory.IsDenied(err):
		return nil, fmt.Errorf("a later token has replaced this one: %w", err)
	case err != nil:
		return nil, fmt.Errorf("joining as %s: %w", we.Name, err)
	case directory.KeyOfBadge(badge) != we.Key:
		return nil, fmt.Errorf("another machine has joined as %s: choose another name, or if that one is gone, run `twinbox host remove %[1]s`", we.Name)
	}
	return badge, nil
}
