package agent

import (
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/must"
)

func withHome(t *testing.T, name string, p place) State {
	s := State(t.TempDir())
	must.Succeed(t, os.MkdirAll(string(s.Home(name)), 0o700))
	must.Succeed(t, writeJSON(s.Home(name).path(placeFile), p))
	return s
}

func TestNothingElseLiesWhereAnAdoptedSideWillBeWiped(t *testing.T) {
	data, other := t.TempDir(), t.TempDir()
	must.Succeed(t, os.Mkdir(filepath.Join(data, "fleet"), 0o700))
	must.Succeed(t, os.Symlink(filepath.Join(data, "fleet"), filepath.Join(other, "link")))
	s := withHome(t, "old", place{Adopted: &adopted{Data: data, Volumes: []string{data + "/bodies"}}})
	for volume, may := range map[string]bool{data + "/fleet": false, data: false, other + "/link": false, data + "2": true} {
		if err := s.checkApart(Host{Volumes: []string{volume}}); (err == nil) != may {
			t.Errorf("joining with %s: %v", volume, err)
		}
	}
	h := Host{Volumes: []string{other + "/fleet"}}
	for folder, may := range map[string]bool{other: false, data + "/second": false, string(s): false, other + "/old": true} {
		if err := s.checkApart(h, folder); (err == nil) != may {
			t.Errorf("adopting %s: %v", folder, err)
		}
	}
}

func TestAnAdoptionThatBrokeOffKeepsItsPorts(t *testing.T) {
	m := &machine{state: withHome(t, "old"+adoptingSuffix, place{}), host: Host{Sides: 2}}
	if slot, _, err := m.survey(directory.View{}); err != nil || slot != 1 {
		t.Errorf("the next copy gets slot %d: %v", slot, err)
	}
}
