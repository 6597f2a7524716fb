package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/trust"
)

// State is a host's folder on its system disk. Only the agent writes in it, but for each process's ownDir.
//
//	host.json, host.key       what it joined with
//	ca.pem, directory.pem     how it reaches etcd
//	settings.toml             the fleet's, as last seen
//	stand-in/                 its list of pairs, and its ownDir
//	sides/PAIR/               a Home, whose mail is in VOLUME/PAIR
type State string

// Home has all of a copy but its mail.
type Home string

const (
	hostFile, hostKeyFile, settingsFile = "host.json", "host.key", "settings.toml"
	sidesDir, standInDir                = "sides", "stand-in"

	credentialFile = "directory.pem"
	configFile     = "twinbox.toml"
	pairKeyFile    = "pair.key"
	placeFile      = "place.json"
	witnessFile    = "witness"
	seedingFile    = "seeding" // is there until the copy becomes a side
	lendingFile    = "lending" // is there while a lender runs in the side's place
	ownDir         = "own"     // has the witness, and a seed's progress
)

// The modes of files. A Home's group is its side's.
const (
	secret, forSide, public fs.FileMode = 0o600, 0o640, 0o644
	passable                fs.FileMode = 0o711
)

// place is where a copy lies. It is written before any of its mail.
type place struct {
	Side     mailbox.Side `json:"side"`
	Slot     int          `json:"slot"`
	Volume   string       `json:"volume"`
	Metadata string       `json:"metadata,omitempty"`
	Hot      bool         `json:"hot,omitempty"`
	Adopted  *adopted     `json:"adopted,omitempty"` // in place of those two
	// Wiping says that it has been found needless, and may be half gone.
	Wiping bool `json:"wiping,omitempty"`
}

// adopted has the folders of a side that was set up by hand, which may be whole disks, and where its peer was then.
type adopted struct {
	Data    string   `json:"data"`
	Volumes []string `json:"volumes,omitempty"`
	Cold    []string `json:"cold,omitempty"`
	Peer    string   `json:"peer,omitempty"`
}

// disks returns those of the host's that it is on.
func (p place) disks() []string {
	return slices.DeleteFunc([]string{p.Metadata, p.Volume}, func(path string) bool { return path == "" })
}

func (p place) checkMounted(host string) (err error) {
	for _, path := range p.disks() {
		err = errors.Join(err, checkMounted(path, host))
	}
	if a := p.Adopted; a != nil && !p.Wiping && !store.HasBeenUsed(vfs.Default, a.Data) {
		return fmt.Errorf("%s is empty: mount its disk", a.Data)
	}
	return err
}

// among leaves out the disks that the host has joined again without.
func (p place) among(disks []string) place {
	for _, path := range []*string{&p.Volume, &p.Metadata} {
		if !slices.Contains(disks, *path) {
			*path = ""
		}
	}
	return p
}

// folders returns the data folder, and then any that have the bodies.
func (p place) folders(pair string) (folders []string) {
	if p.Adopted != nil {
		return slices.Concat([]string{p.Adopted.Data}, p.Adopted.Volumes, p.Adopted.Cold)
	}
	for _, path := range p.disks() {
		folders = append(folders, filepath.Join(path, pair))
	}
	return folders
}

// openState keeps other agents and commands out until the lock is closed.
func openState(dir string, create bool) (State, io.Closer, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", nil, err
	}
	s := State(dir)
	if create {
		err = errors.Join(makeDir(dir), makeDir(s.path(sidesDir)))
	} else if _, err = s.Host(); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("this machine has not joined a fleet: run `twinbox host join` (%w)", err)
	}
	if err != nil {
		return "", nil, err
	}
	lock, err := vfs.Default.Lock(s.path("lock"))
	if err != nil {
		return "", nil, fmt.Errorf("an agent is using %s: stop that first (%w)", dir, err)
	}
	return s, lock, nil
}

func (s State) path(name string) string { return filepath.Join(string(s), name) }

// Host returns what it joined with.
func (s State) Host() (h Host, err error) {
	err = readJSON(s.path(hostFile), &h)
	return h, err
}

// Home returns that of a pair's copy, whether there is one or not.
func (s State) Home(pair string) Home { return Home(filepath.Join(string(s), sidesDir, pair)) }

func (s State) identity() (trust.Identity, error) {
	key, err := config.ReadToken(s.path(hostKeyFile))
	if err != nil {
		return trust.Identity{}, fmt.Errorf("the host's key: %w", err)
	}
	return trust.OfToken(key), nil
}

func (s State) homes() (homes []Home, _ error) {
	names, err := pairsIn(s.path(sidesDir))
	for _, name := range names {
		homes = append(homes, s.Home(name))
	}
	return homes, err
}

// sweep deletes the homes that a crash has left half made or half deleted. They have keys.
func (s State) sweep() error {
	names, err := disk.ListIfThere(vfs.Default, s.path(sidesDir))
	for _, name := range names {
		if pair, isAside := strings.CutPrefix(name, "_"); isAside && isHostable(pair) {
			err = errors.Join(err, os.RemoveAll(string(s.Home(pair).aside())))
		}
	}
	return err
}

// pairsIn lists the folders that have a pair's name.
func pairsIn(dir string) (names []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if e.IsDir() && isHostable(e.Name()) {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// isHostable leaves out the names of pairs that would be hidden folders, or ".." itself.
func isHostable(pair string) bool { return config.IsHostName(pair) }

func (h Home) path(name string) string { return filepath.Join(string(h), name) }
func (h Home) pair() string            { return filepath.Base(string(h)) }

// Config returns the path of the side's configuration.
func (h Home) Config() string { return h.path(configFile) }

// aside is where a Home is while it is made or deleted.
func (h Home) aside() Home { return Home(filepath.Join(filepath.Dir(string(h)), "_"+h.pair())) }

func (h Home) keys() ([]string, error) { return config.Peer{KeyFile: h.path(pairKeyFile)}.Keys() }

func (h Home) isSeed() bool { return exists(h.path(seedingFile)) }

// exists takes a file for there unless it is known not to be.
func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// makeDir is for a folder that sides must pass through.
func makeDir(dir string) error {
	if err := disk.MakeDir(vfs.Default, dir); err != nil {
		return err
	}
	return os.Chmod(dir, passable)
}

// writeFile is atomic and durable. Nobody sees the file with another mode.
func writeFile(path string, text []byte, mode fs.FileMode) error {
	draft := path + ".draft"
	if err := disk.WriteFile(vfs.Default, draft, string(text)); err != nil {
		return err
	}
	if err := os.Chmod(draft, mode); err != nil {
		return err
	}
	return rename(draft, path)
}

// update writes a file unless it has that text.
func update(path string, text []byte, mode fs.FileMode) (changed bool, _ error) {
	if old, err := os.ReadFile(path); err == nil && string(old) == string(text) {
		return false, nil
	}
	return true, writeFile(path, text, mode)
}

func rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, filepath.Dir(to))
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "\t")
	if err != nil {
		return err
	}
	return writeFile(path, append(text, '\n'), secret)
}

// labelFile tells a volume from the empty folder that it is mounted on.
const labelFile = ".twinbox-host"

// checkVolume is for one that a host is about to take. One that the host had before may have any folders.
func checkVolume(path, host string) error {
	label, err := os.ReadFile(filepath.Join(path, labelFile))
	if owner := strings.TrimSpace(string(label)); err == nil && owner != host {
		return fmt.Errorf("%s is a volume of the host %s, and may have mail that is nowhere else: if not, delete its contents", path, owner)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names, err := pairsIn(path)
	if err != nil {
		return fmt.Errorf("a volume must be a folder, on a disk that is mounted: %w", err)
	} else if len(names) > 0 {
		return fmt.Errorf("%s has folders, such as %s, which would pass for pairs': give the host an empty folder", path, names[0])
	}
	return nil
}

// labelVolume lets all read the folder, as sides that share a disk take turns by locks on it.
func labelVolume(path, host string) error {
	return errors.Join(os.Chmod(path, 0o755), writeFile(filepath.Join(path, labelFile), []byte(host+"\n"), public))
}

// checkMounted comes before anything is started, made or deleted on a volume.
func checkMounted(path, host string) error {
	label, err := os.ReadFile(filepath.Join(path, labelFile))
	if err == nil && strings.TrimSpace(string(label)) != host {
		err = errors.New("it is another host's")
	}
	if err != nil {
		return fmt.Errorf("the volume %s is not there: mount it, or for a new disk run `twinbox host join` again (%w)", path, err)
	}
	return nil
}
