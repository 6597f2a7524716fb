package judge

import (
	"maps"
	"slices"
)

// Wrote notes a client's change of a script, or of the choice among them. "" stands for none.
func (c *Change) Wrote(key, text string) {
	r := entry(c.j.scripts, key)
	r.initial = []string{""}
	r.set(text, c)
}

// ConvergedScripts checks what the sides have under each key at the end of a run.
func (j *Account) ConvergedScripts(a, b map[string]string) {
	if !maps.Equal(a, b) {
		j.fail(0, Different, "a has the scripts %q, b has %q", a, b)
	}
	for _, key := range slices.Sorted(maps.Keys(j.scripts)) {
		if allowed := j.scripts[key].allowed(); !slices.Contains(allowed, a[key]) {
			j.fail(Changes, Unmerged, "the script %q is %q, not one of %q", key, a[key], allowed)
		}
	}
}
