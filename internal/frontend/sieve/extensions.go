package sieve

import "slices"

// An extension is a name that a script may require, with the commands and tests that it brings.
// One that only adds a tag has neither, and is asked for where that tag is read.
type extension struct {
	offered  func(Site) bool // nil if it always is
	implies  string
	commands commandsOf
	tests    testsOf
	readMail []string // those of its tests that look at the message
}

type (
	commandsOf = map[string]func(*arguments) command
	testsOf    = map[string]func(*arguments) test
)

// core is the language of RFC 5228, which needs no require.
const core = ""

// A word is a command or a test, and the extension that it belongs to.
type word[T any] struct {
	extension string
	compile   func(*arguments) T
	readsMail bool
}

func hasRelay(s Site) bool  { return s.Relay }
func hasScores(s Site) bool { return s.SpamField != "" }

var extensions = map[string]extension{
	core: {
		commands: commandsOf{
			"stop":     fixed(command(func(r *run) { r.flow = stopped })),
			"discard":  fixed(command(func(r *run) { r.implicitKeep = false })),
			"keep":     (*arguments).keep,
			"redirect": (*arguments).redirect,
			"require":  misplaced("must come before all other commands"),
			"elsif":    misplaced("must follow if or elsif"),
			"else":     misplaced("must follow if or elsif"),
		},
		tests: testsOf{
			"true":    fixed(test(func(*run) bool { return true })),
			"false":   fixed(test(func(*run) bool { return false })),
			"not":     (*arguments).not,
			"allof":   func(a *arguments) test { return a.junction(false) },
			"anyof":   func(a *arguments) test { return a.junction(true) },
			"size":    (*arguments).size,
			"exists":  (*arguments).exists,
			"header":  (*arguments).header,
			"address": (*arguments).address,
		},
		readMail: []string{"exists", "header", "address"},
	},
	"body":                       {tests: testsOf{"body": (*arguments).body}, readMail: []string{"body"}},
	"comparator-i;ascii-numeric": {},
	"copy":                       {},
	"date":                       {tests: testsOf{"date": (*arguments).date, "currentdate": (*arguments).date}, readMail: []string{"date"}},
	"duplicate":                  {tests: testsOf{"duplicate": (*arguments).duplicate}},
	"envelope":                   {tests: testsOf{"envelope": (*arguments).envelope}},
	"ereject":                    {commands: commandsOf{"ereject": (*arguments).reject}},
	"fileinto":                   {commands: commandsOf{"fileinto": (*arguments).fileInto}},
	"imap4flags": {
		commands: commandsOf{"setflag": (*arguments).changeFlags, "addflag": (*arguments).changeFlags, "removeflag": (*arguments).changeFlags},
		tests:    testsOf{"hasflag": (*arguments).hasFlag},
	},
	"include": {commands: commandsOf{
		"include": (*arguments).include,
		"global":  func(a *arguments) command { return a.needs("variables").global() },
		"return":  fixed(command(func(r *run) { r.flow = returned })),
	}},
	"index":            {},
	"mailbox":          {tests: testsOf{"mailboxexists": (*arguments).mailboxExists}},
	"regex":            {},
	"reject":           {commands: commandsOf{"reject": (*arguments).reject}},
	"relational":       {},
	"spamtest":         {offered: hasScores, tests: testsOf{"spamtest": (*arguments).spamTest}, readMail: []string{"spamtest"}},
	"spamtestplus":     {offered: hasScores, implies: "spamtest"},
	"special-use":      {tests: testsOf{"specialuse_exists": (*arguments).specialUseExists}},
	"subaddress":       {},
	"vacation":         {offered: hasRelay, commands: commandsOf{"vacation": (*arguments).vacation}},
	"vacation-seconds": {offered: hasRelay, implies: "vacation"},
	"variables":        {commands: commandsOf{"set": (*arguments).set}, tests: testsOf{"string": (*arguments).stringTest}},
}

// These index extensions by word. They are filled in init, as the tests that have tests in them lead back here.
var (
	commands = map[string]word[command]{}
	tests    = map[string]word[test]{}
)

func init() {
	for owner, e := range extensions {
		for name, compile := range e.commands {
			commands[name] = word[command]{extension: owner, compile: compile}
		}
		for name, compile := range e.tests {
			tests[name] = word[test]{owner, compile, slices.Contains(e.readMail, name)}
		}
	}
}

// fixed is a word that takes no arguments.
func fixed[T any](compiled T) func(*arguments) T { return func(*arguments) T { return compiled } }

func misplaced(why string) func(*arguments) command {
	return func(a *arguments) command {
		a.fail("%s", why)
		return nil
	}
}

// Extensions returns what scripts may require, sorted.
func (s Site) Extensions() (all []string) {
	for name, e := range extensions {
		if name != core && (e.offered == nil || e.offered(s)) {
			all = append(all, name)
		}
	}
	slices.Sort(all)
	return all
}
