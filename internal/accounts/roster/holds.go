package roster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// A hold is written in the account's line, so an old file would lift it, and give the name's mail to its last owner.
// So the server keeps a copy, which only its own listing or a command lifts.

// holds is that copy, by key.
type holds map[string]hold

type hold struct {
	Line string    `json:"line"`
	At   time.Time `json:"at,omitzero"` // of the key's last command at that time
}

func readHolds(path string) (kept holds, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil && json.Unmarshal(text, &kept) != nil {
		err = fmt.Errorf("%s is damaged; delete it, and the server will write it again", path)
	}
	return kept, err
}

func (kept holds) String() string {
	text, _ := json.Marshal(kept) // a hold has nothing that it could refuse
	return string(text) + "\n"
}

// note adds a line, if a listing has put it on hold.
func (kept holds) note(r auth.Record, h history) {
	if r.FromDatabase && r.Held != "" && r.Held != auth.UnreadableKey {
		kept[strings.Clone(r.Key())] = hold{r.Line(), h[r.Key()].At}
	}
}

// lostBy reports whether a line lacks a hold that nothing has lifted. The peer's `account accept` may come with the
// line of its next listing, so a command lifts the hold of a line that is the database's.
func (kept holds) lostBy(r auth.Record, h history) bool {
	was, found := kept[r.Key()]
	if !found || r.Held != "" {
		return false
	}
	return !r.FromDatabase || was.At.Equal(h[r.Key()].At)
}

// recall follows recallIDs. It gives the accounts in the answer the holds back that their lines have lost, and returns those accounts.
func (kept holds) recall(accounts map[string]auth.Record, answer []auth.Record, h history) (recalled []auth.Record) {
	for _, listed := range answer {
		r, found := accounts[listed.Name]
		if found && kept.lostBy(r, h) {
			was, _, _ := auth.ParseLine(auth.Renamed(kept[r.Key()].Line, r.Name))
			if was.ID != "" && r.ID == "" { // the answer has that id, or the operator has deleted the copy of the ids
				was.Claimant = auth.Anybody
			}
			was.Members, was.Rules, was.ID = r.Members, r.Rules, r.ID
			accounts[r.Name] = was
			recalled = append(recalled, was)
		}
	}
	return recalled
}

// reviewHolds returns a new view's copy, with the holds of its lines added. Without a database nothing would ever lift a hold, so none is added.
func (r *Roster) reviewHolds(v *view) holds {
	kept := holds{}
	maps.Copy(kept, v.held)
	if r.database != nil {
		for line := range v.contents.All() {
			kept.note(line, v.history)
		}
	}
	return kept
}
