package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/pair"
)

func TestAFleetsLoadIsSplitAndMerged(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 20}})
	dir := t.TempDir()
	list, err := f.Run(t.Context(), "", "pair", "list", "--json")
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, "pairs"), []byte(list), 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	part := func(i int) string {
		return fmt.Sprintf("--mean 2000 fleet --servers %s/pairs --mailboxes 20 --one-zipf --logins 10 --duration 1s --parts 2 --part %d --save %[1]s/%[2]d", dir, i)
	}
	together(t, map[string]func(*testing.T){"0": passes(part(0), "checked"), "1": passes(part(1), "checked")})

	both := fmt.Sprintf("fleet --merge %s/0,%[1]s/1", dir)
	if figures, err := twinlab(t, both); err != nil || figures["pairs"] != "2" || figures["checked"] != figures["ack_samples"] {
		t.Errorf("merging both parts: %v", err)
	}
	if figures, _ := twinlab(t, "fleet --merge "+dir+"/0"); figures["result"] != "failed" {
		t.Error("a missing part went unnoticed")
	}
	// The mailboxes now hold mail that a second run knows nothing of.
	_, _ = twinlab(t, part(1)+" --logins 0")
	if figures, _ := twinlab(t, both); figures["result"] != "wrong" {
		t.Error("foreign mail went unnoticed")
	}
}
