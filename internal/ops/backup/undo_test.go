package backup

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug OT2.
func TestTheLastRestoreIsOneRunAndThoseThatItHasFinished(t *testing.T) {
	batch := func(backup string, run uint64, left int) merge.RestoreBatch {
		return merge.RestoreBatch{Backup: backup, Read: backup, Run: run, Left: left}
	}
	for name, c := range map[string]struct {
		all  []merge.RestoreBatch
		want []uint64
	}{
		"two runs":          {[]merge.RestoreBatch{batch("x", 1, 0), batch("x", 2, 5), batch("x", 2, 0)}, []uint64{2, 2}},
		"a later backup's":  {[]merge.RestoreBatch{batch("x", 1, 0), batch("y", 2, 0)}, []uint64{1}},
		"one broke off":     {[]merge.RestoreBatch{batch("x", 1, 0), batch("x", 2, 5), batch("x", 3, 2), batch("x", 4, 0)}, []uint64{2, 3, 4}},
		"another's did":     {[]merge.RestoreBatch{batch("y", 1, 5), batch("x", 2, 0)}, []uint64{2}},
		"two at once":       {[]merge.RestoreBatch{batch("x", 1, 5), batch("x", 2, 5), batch("x", 1, 0), batch("x", 2, 0)}, []uint64{2, 2}},
		"none of that kind": {[]merge.RestoreBatch{batch("y", 1, 0)}, nil},
	} {
		var runs []uint64
		for _, b := range lastRestore(c.all, func(b merge.RestoreBatch) bool { return b.Backup == "x" }) {
			runs = append(runs, b.Run)
		}
		if !slices.Equal(runs, c.want) {
			t.Errorf("%s: it takes batches of the runs %v, want %v", name, runs, c.want)
		}
	}
}

// Bug MX2. Both commands have named one folder of backups.
func TestARunFinishesOnlyOneThatReadItsBackupIntoItsFolder(t *testing.T) {
	brokenOff := merge.RestoreBatch{Backup: "all", Read: "all/old", Run: 1, Left: 5}
	for _, next := range []merge.RestoreBatch{
		{Backup: "all", Read: "all/new", Run: 2},
		{Backup: "all", Read: "all/old", Into: "Found", Run: 2},
	} {
		got := lastRestore([]merge.RestoreBatch{brokenOff, next}, func(merge.RestoreBatch) bool { return true })
		if !slices.Equal(got, []merge.RestoreBatch{next}) {
			t.Errorf("it takes %+v, want only %+v", got, next)
		}
	}
}
