package healing

import (
	"fmt"
	"testing"
	"time"
)

// Bug K126. The thief says that it is huge and empty. It keeps each side that it gets, or fails at it once it has the key.
func TestAHostThatLiesAboutItsRoomGetsNoMoreThanTwiceItsShare(t *testing.T) {
	const hosts, pairs = 20, 200
	now := time.Unix(1_800_000_000, 0)
	for _, sheds := range []bool{false, true} {
		f := Fleet{Hosts: map[string]Host{}, Pairs: map[string]Pair{}}
		for i := range hosts {
			report := Report{Site: fmt.Sprint(i % 2), Slots: pairs, Volumes: []Volume{{Size: 1000, Free: 500}}}
			if i == 0 {
				report.Volumes = []Volume{{Size: 1e9, Free: 1e9}}
			}
			f.Hosts[fmt.Sprint("h", i)] = Host{Name: fmt.Sprint("h", i), Pulse: Alive, Report: report, Terms: Terms{report.Site, 1000}}
		}
		keys := 0
		for i := range pairs {
			step, err := f.Found(fmt.Sprint("p", i), now)
			if err != nil {
				t.Fatal(err)
			}
			p := Pair{Name: step.Pair, Order: step.Order}
			if p.Order.Hosts[0] == "h0" && sheds {
				next := p.Order
				next.Hosts[0] = fmt.Sprint("h", 2+2*(i%(hosts/2-1)))
				next.Told = f.planner(now).examine(p).told(next)
				p.Order = next
			}
			if f.Pairs[p.Name] = p; step.Order.Entrusts("h0") {
				keys++
			}
		}
		if share := pairs / (hosts/2 - 1); keys > 2*share+3 {
			t.Errorf("sheds: %v: it has had %d keys, and the others of its site up to %d each", sheds, keys, share)
		}
		f.Hosts["h0"] = Host{Name: "h0", Pulse: Alive, Terms: Terms{"0", 1000}, Report: Report{Site: "0", Copies: map[string]Copy{}}}
		p, seeds := f.planner(now), 0
		for name, pair := range f.Pairs {
			p.loads.byName["h0"].Report.Copies[name] = Copy{State: Seeded} // which it would only have to resume
			if c := p.examine(pair); !pair.Order.Entrusts("h0") {
				if host, _ := p.place(c, 0, "", false); host == "h0" {
					seeds++
				}
			}
		}
		if seeds > 6 {
			t.Errorf("sheds: %v: it draws %d more seeds", sheds, seeds)
		}
	}
}
