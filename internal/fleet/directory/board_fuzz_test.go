package directory

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
)

// A host writes its own report, and a pair its own record, so neither may bring a healer or an agent down.
func FuzzBoard(f *testing.F) {
	f.Add([]byte(`{"site":"x","slots":9,"volumes":[{"size":9,"free":9}],"copies":{"p":{"state":5,"machine":"1","term":3,"sound":true,"peer":1}}}`),
		[]byte(`{"site":"y","slots":9,"volumes":[{"size":9,"free":9}],"copies":{"p":{"side":1,"state":2}}}`),
		[]byte(`{"hosts":["a","c"],"seed":{"host":"b","side":1}}`), []byte(`{"term":3,"began":1,"seats":[{"machine":"1","host":"a"},{"machine":"2","host":"c"}]}`))
	f.Fuzz(func(t *testing.T, a, b, order, record []byte) {
		p := healing.Pair{Name: "p", Order: decodeOrder(order).Order}
		p.Entry.Record = decodeRecord(record).Record
		fleet := healing.Fleet{Pairs: map[string]healing.Pair{"p": p}, Hosts: map[string]healing.Host{
			"a": {Name: "a", Report: decodeReport(a), Pulse: healing.Alive}, "b": {Name: "b", Report: decodeReport(b), Pulse: healing.Alive}}}
		if steps := fleet.Plan(time.Now()).Steps; len(steps) > 1 {
			t.Errorf("%d steps for one pair", len(steps))
		}
		if weights := fleet.Weights(map[string]int{"p": 1}, time.Now()); len(weights) != 1 {
			t.Error("no pair takes accounts")
		}
		for name, h := range fleet.Hosts {
			_ = p.Task(name, h.Report.Copies["p"]).Side.String()
			fleet.AgainstStop(name, time.Now())
		}
	})
}
