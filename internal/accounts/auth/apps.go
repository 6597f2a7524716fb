package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// Apps has an account's app passwords as they are stored, by name. They are random, and so need only a quick hash.
// No other is taken, so a guess costs one slow hash however many there are (journal/login-rules.md).
type Apps map[string]string

const maxApps = 50

var appName = regexp.MustCompile(`^[\w.-]{1,40}$`)

// NewAppPassword returns 128 random bits as the user types them, and as they are stored.
func NewAppPassword() (typed, stored string) {
	typed = strings.ToLower(rand.Text())
	sum := sha256.Sum256([]byte(typed))
	return typed, "{SHA256}" + base64.StdEncoding.EncodeToString(sum[:])
}

// Add reads a list of name={SCHEME}hash, with commas between. Its errors quote none of that.
func (apps *Apps) Add(list string) error {
	for item := range strings.FieldsFuncSeq(list, func(c rune) bool { return c == ',' }) {
		name, stored, _ := strings.Cut(item, "=")
		if !appName.MatchString(name) || !slices.Equal(strings.Fields(stored), []string{stored}) {
			return errors.New("an app password that is not name={SCHEME}hash, with only letters, digits and ._- in the name")
		}
		h, err := parseHash(stored)
		switch {
		case err != nil, h.slow:
			return errors.New("an app password that is damaged, or in no quick scheme such as {SHA256}")
		case (*apps)[name] != "":
			return errors.New("two app passwords with one name")
		}
		*apps = apps.with(name, stored)
	}
	return nil
}

// with returns a copy, from which "" takes the name out.
func (apps Apps) with(name, stored string) Apps {
	changed := Apps{}
	maps.Copy(changed, apps)
	changed[name] = stored
	if stored == "" {
		delete(changed, name)
	}
	if len(changed) == 0 {
		return nil
	}
	return changed
}

// Names returns them in order.
func (apps Apps) Names() []string { return slices.Sorted(maps.Keys(apps)) }

func (apps Apps) list() string {
	items := apps.Names()
	for i, name := range items {
		items[i] += "=" + apps[name]
	}
	return strings.Join(items, ",")
}

// findApp returns the app password that a test is true of, or "".
func (r Record) findApp(test func(stored string) bool) (name, stored string) {
	if r.noApps() {
		return "", ""
	}
	for _, apps := range [...]Apps{r.Rules.Apps, r.Listed.Apps} {
		for name, stored := range apps {
			if test(stored) {
				return name, stored
			}
		}
	}
	return "", ""
}

func (r Record) hasApp(stored string) bool {
	name, _ := r.findApp(func(other string) bool { return other == stored })
	return name != ""
}

// App returns the name of the app password that the user gave, or "".
func (g Grant) App() string { return g.app }
