package rig

import (
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

const FarAway = 80 * time.Millisecond

// Bustle keeps changing an account on a, so that a round is always under way, until it is stopped.
func (r *Rig) Bustle(account string) (stop func()) {
	return r.Every(30*time.Millisecond, func(i int, clients *sync.WaitGroup) {
		clients.Go(func() {
			h := r.Sides[A].Open(account)
			defer h.Close()
			_ = h.Subscribe(r.T.Context(), "bustle", i%2 == 0) // it is only load
		})
	})
}

const Teams = "Shared/team/"

var (
	Untagged   = regexp.MustCompile(`^\* (\d+) (EXISTS|EXPUNGE|FETCH)`)
	FetchedUID = regexp.MustCompile(`UID (\d+)`)
	SizeItem   = regexp.MustCompile(`SIZE (\d+)`)
	FlagsItem  = regexp.MustCompile(`FLAGS \(([^)]*)\)`)
	uidList    = regexp.MustCompile(`(?:VANISHED|ALL) ([\d:,]+)`)
)

func ListedUIDs(line string) (uids []int) {
	if found := uidList.FindStringSubmatch(line); found != nil {
		for part := range strings.SplitSeq(found[1], ",") {
			ends := strings.Split(part, ":")
			last, _ := strconv.Atoi(ends[len(ends)-1])
			for uid, _ := strconv.Atoi(ends[0]); uid <= last; uid++ {
				uids = append(uids, uid)
			}
		}
	}
	return uids
}
