package protocol

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/merge"
)

func TestEveryPairOfStatesMeets(t *testing.T) {
	const filling, old, resumed, whole, rebuilt = merge.Filling, merge.Old, merge.Resumed, merge.Whole, merge.Rebuilt
	type outcome struct {
		fill        merge.Fill
		reborn, gap bool
	}
	anew, salvaged := outcome{filling, true, false}, outcome{filling, true, true}
	// Our state, and then the peer's.
	outcomes := [...][5]outcome{
		filling: {filling: {fill: filling}, old: {filling, false, true}, resumed: {filling, false, true}, whole: {fill: filling}, rebuilt: {fill: filling}},
		old:     {filling: salvaged, old: salvaged, resumed: salvaged, whole: anew, rebuilt: anew},
		resumed: {filling: salvaged, old: {resumed, false, true}, resumed: {resumed, false, true}, whole: anew, rebuilt: anew},
		whole:   {filling: {fill: whole}, old: {fill: whole}, resumed: {fill: whole}, whole: {fill: whole}, rebuilt: {fill: whole}},
		rebuilt: {filling: {fill: rebuilt}, old: {fill: whole}, resumed: {fill: whole}, whole: {fill: rebuilt}, rebuilt: {fill: rebuilt}},
	}
	for ours, row := range outcomes {
		for theirs, want := range row {
			for _, finding := range []Finding{NoFinding, Unwitnessed, Vouched} {
				a, b := newPair(t, 1)
				a.disk.Fill, a.disk.Finding, b.disk.Fill = merge.Fill(ours), finding, merge.Fill(theirs)
				err := meeting(a, b)
				got := outcome{a.disk.Fill, a.disk.Birth != 0, len(a.disk.Gaps.Open()) > 0}
				if err != nil || got != want || a.disk.Finding != NoFinding {
					t.Errorf("%v with finding %d meets %v: got %+v (%v), want %+v", merge.Fill(ours), finding, merge.Fill(theirs), got, err, want)
				}
			}
		}
	}
}

func TestStatesAreCodedAsInDiskFormat5(t *testing.T) {
	for _, c := range []struct {
		tags     []protowire.Number
		fill     merge.Fill
		finding  Finding
		onlyRead bool
	}{
		{},
		{tags: []protowire.Number{7}, fill: merge.Old},
		{tags: []protowire.Number{8}, fill: merge.Rebuilt},
		{tags: []protowire.Number{9}, fill: merge.Resumed},
		{tags: []protowire.Number{11}, fill: merge.Whole},
		{tags: []protowire.Number{8, 10}, fill: merge.Rebuilt, finding: Unwitnessed},
		{tags: []protowire.Number{7, 18}, fill: merge.Old, finding: Vouched},
		{tags: []protowire.Number{8, 11}, fill: merge.Rebuilt, onlyRead: true},
		{tags: []protowire.Number{7, 10, 18}, fill: merge.Old, finding: Vouched, onlyRead: true},
	} {
		var coded []byte
		for _, tag := range c.tags {
			coded = append(protowire.AppendTag(coded, tag, protowire.VarintType), 1)
		}
		var d Disk
		err := codec.Decode(coded, &d)
		if err != nil || d.Fill != c.fill || d.Finding != c.finding {
			t.Errorf("tags %v are read as %v, with finding %d (%v)", c.tags, d.Fill, d.Finding, err)
		}
		again := codec.Append(nil, &d)
		if !c.onlyRead && !bytes.Equal(again, coded) {
			t.Errorf("tags %v are written as %x", c.tags, again)
		}
	}
}
