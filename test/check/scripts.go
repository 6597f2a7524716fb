package main

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
)

// With -scripts, a message's header X-Rule says which of these rules is to file it.
const (
	operatorsScript = `require ["fileinto", "mailbox", "variables"];
if header :matches "x-rule" "into *" { fileinto "${1}"; }
if header :matches "x-rule" "create *" { fileinto :create "${1}"; }
`
	usersScript = `require ["fileinto", "copy"]; if header :is "x-rule" "copy" { fileinto :copy "` + scriptsFolder + `"; } # version `

	scriptsFolder = "Copies1"
	byUsersScript = "script" // the Flag of the delivery that stands for that copy
)

// rules are those that a Sender chooses from, with the folder in which each puts mail whatever its address.
var rules = []struct{ header, folder string }{{"none", ""}, {"copy", ""}, {"into Archive", "Archive"}, {"create Work", "Work"}}

// Scripter keeps replacing an account's script by one that files in the same way, on either side.
type Scripter struct {
	desk
	account         int
	uploaded, tried int // versions
}

func plainLogin(name, secret string) string {
	return base64.StdEncoding.EncodeToString([]byte("\x00" + name + "\x00" + secret))
}

// manage sends a command of ManageSieve, or with none reads the greeting.
func (w *Wire) manage(command string) (text string, ok bool) {
	var l string
	if command == "" {
		l = w.line()
	} else {
		l = w.ask(command)
	}
	for ; w.err == nil; l = w.line() {
		if word, _, _ := strings.Cut(l, " "); slices.Contains([]string{"OK", "NO", "BYE"}, word) {
			return text + l, word == "OK"
		}
		text += l + "\n"
	}
	return "", false
}

func (s *Scripter) edit(side int) *Wire {
	w := dialWire(s.servers[side].address(portSieve))
	w.manage("")
	w.manage(fmt.Sprintf(`AUTHENTICATE "PLAIN" %q`, plainLogin(address(s.account), password)))
	return w
}

func (s *Scripter) step() { s.upload(s.anySide()) }

func (s *Scripter) upload(side int) bool {
	w := s.edit(side)
	defer w.close()
	s.tried++
	script := fmt.Sprint(usersScript, s.tried, "\r\n")
	_, ok := w.manage(fmt.Sprintf("PUTSCRIPT \"rules\" {%d+}\r\n%s", len(script), script))
	if ok {
		s.uploaded = s.tried
		_, ok = w.manage(`SETACTIVE "rules"`)
	}
	return ok
}

func (s *Scripter) compare(map[string]*Event) {
	var versions [2]int
	for side := range versions {
		w := s.edit(side)
		list, _ := w.manage("LISTSCRIPTS")
		script, _ := w.manage(`GETSCRIPT "rules"`)
		w.close()
		_, version, _ := strings.Cut(script, usersScript)
		_, err := fmt.Sscan(version, &versions[side])
		s.want(err == nil && strings.Contains(list, `"rules" ACTIVE`), "D26", s.account, side, "the scripts are %q, and %q", list, script)
	}
	latest := versions[0] >= s.uploaded || s.lostChanges.Load()
	s.want(latest && versions[0] == versions[1], "D26", s.account, 0, "the sides have versions %v of the script, after %d was uploaded", versions, s.uploaded)
	s.uploaded = versions[0]
}

// mayLackScripts reports whether a delivery's side had a disk that the account's scripts had perhaps yet to reach.
func (r *Round) mayLackScripts(a act) bool {
	return a.Flag == byUsersScript && !r.calm(a.Event) &&
		slices.ContainsFunc(r.faultsOf(lostDisk, spoiled), func(f *Event) bool { return f.Side == a.Side && f.Start < a.End })
}
