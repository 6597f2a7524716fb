package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/ops/runner"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/textfile"
)

// adoptedSuffix is added to a side's old configuration, so that no second server starts with it.
const adoptedSuffix = ".adopted"

// adoptingSuffix makes the name of a Home's draft, which no pair can have, and no agent sweeps away.
const adoptingSuffix = "+adopting"

// Adopt gives a host a side that was set up by hand, and is stopped. Its mail stays where it is. After a crash, repeat it.
func Adopt(ctx context.Context, o Options, configPath string, force bool) (pair string, _ error) {
	state, lock, err := openState(o.State, false)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	m, err := openMachine(o, state)
	if err != nil {
		return "", err
	}
	defer m.post.Client.Close()
	begun := !exists(configPath) && exists(configPath+adoptedSuffix)
	if begun {
		configPath += adoptedSuffix
	}
	c, err := config.Load(configPath)
	switch {
	case err != nil:
		return "", err
	case !c.InFleet() || !isHostable(c.Pair):
		return "", errors.New("only a side of a fleet's pair can be adopted: see docs/runbook/second-pair.md")
	case exists(string(state.Home(c.Pair))):
		return "", fmt.Errorf("this host has a copy of %s already", c.Pair)
	case !store.HasBeenUsed(vfs.Default, c.Data):
		return "", fmt.Errorf("no server has used %s: is its disk mounted?", c.Data)
	}
	server, err := vfs.Default.Lock(filepath.Join(c.Data, store.LockFile))
	if err != nil {
		return "", fmt.Errorf("stop the server first, and disable its unit (%w)", err)
	}
	defer server.Close()
	home := state.Home(c.Pair)
	draft := home + adoptingSuffix
	if !begun {
		if err := m.draftAdopted(ctx, c, draft, force); err != nil {
			return "", err
		}
		if err := rename(configPath, configPath+adoptedSuffix); err != nil {
			return "", err
		}
	}
	if err := moveWitness(c.Witness, draft); err != nil {
		return "", err
	}
	return c.Pair, rename(string(draft), string(home))
}

// draftAdopted changes nothing of the side's.
func (m *machine) draftAdopted(ctx context.Context, c *config.Config, draft Home, force bool) error {
	if exists(filepath.Join(draft.path(ownDir), witnessFile)) {
		return fmt.Errorf("an adoption has begun, and %s has the witness: add %s to the configuration's name again, and repeat this", draft, adoptedSuffix)
	}
	if !exists(c.Witness) || disk.Device(vfs.Default, c.Witness) != disk.Device(vfs.Default, string(m.state)) {
		return fmt.Errorf("the witness %s must be there, and on the same file system as %s", c.Witness, m.state)
	}
	if c.Admin.TokenFile != "" {
		return errors.New("a side on a host can't have admin.token_file: list that token in admin.operators instead, on both sides")
	}
	if len(c.StandIn) > 1 { // it would take the fleet's only at its next restart, and its peer at another time
		return errors.New("a side on a host has one stand-in: while status is OK, leave only one in stand_in, on both sides")
	}
	sides, err := directory.Open(c.Directory)
	if err != nil {
		return err
	}
	defer sides.Close()
	if r, err := (directory.Seats{Client: sides, Pair: c.Pair}).Read(ctx); err != nil {
		return err
	} else if r.Term == 0 {
		return errors.New("the pair has no record, by which its other side would find this one: upgrade both sides first, and let them link")
	}
	settings, err := directory.ReadSettings(ctx, m.post.Client)
	if err != nil {
		return err
	}
	p := place{Side: c.Side(), Adopted: &adopted{Data: c.Data, Volumes: c.Volumes, Cold: c.ColdVolumes, Peer: c.Peer.Address}}
	if err := m.state.checkApart(m.host, p.folders(c.Pair)...); err != nil {
		return err
	}
	if err := os.RemoveAll(string(draft)); err != nil { // or it would keep a slot
		return err
	}
	if p.Slot, _, err = m.survey(directory.View{}); err != nil {
		return err
	}
	text, err := render(m.host, m.state.Home(c.Pair), p, settings[""], settings[c.Pair])
	if err == nil {
		text, err = config.WithStandIns(text, c.StandIn, "")
	}
	if err != nil {
		return err
	}
	keys, err := c.Peer.Keys()
	if err != nil {
		return err
	} else if len(keys) > 1 {
		return errors.New("the pair's key is being changed: finish that first")
	}
	var credential []byte // until the pair has an order, and so a certificate of the fleet's
	for _, path := range slices.Compact([]string{c.Directory.CertFile, c.Directory.KeyFile}) {
		if path != "" {
			part, err := textfile.ReadPEM(path)
			if err != nil {
				return err
			}
			credential = append(append(credential, part...), '\n')
		}
	}
	if err := disk.MakeDir(vfs.Default, draft.path(ownDir)); err != nil {
		return err
	}
	err = errors.Join(draft.writeKeys(keys...), writeJSON(draft.path(placeFile), p), writeFile(draft.Config(), text, forSide), writeFile(draft.path(credentialFile), credential, forSide))
	if err != nil {
		return err
	}
	next, err := config.Load(draft.Config())
	if err != nil {
		return err
	}
	if differ := c.SettingsThatDiffer(next); len(differ) > 0 && !force {
		return fmt.Errorf("the side would get other values for %s: put its own in `twinbox fleet settings --pair %s`, or add --force", strings.Join(differ, ", "), c.Pair)
	}
	if err := new(trial).run(ctx, m.runner, runner.Process{Name: c.Pair}, m.state.Home(c.Pair), text); err != nil {
		return fmt.Errorf("as a user of its own, in the group %s, the side could not start with the settings: %w", runner.SharedGroup, err)
	}
	return nil
}

// moveWitness also moves all that lies beside it under its name.
func moveWitness(witness string, to Home) error {
	files, err := os.ReadDir(filepath.Dir(witness))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, f := range files {
		if rest, ours := strings.CutPrefix(f.Name(), filepath.Base(witness)); ours && (rest == "" || rest[0] == '.') {
			if err := rename(witness+rest, filepath.Join(to.path(ownDir), witnessFile+rest)); err != nil {
				return err
			}
		}
	}
	if !exists(filepath.Join(to.path(ownDir), witnessFile)) {
		return fmt.Errorf("the witness is neither at %s nor in %s", witness, to)
	}
	return disk.SyncDir(vfs.Default, filepath.Dir(witness))
}
