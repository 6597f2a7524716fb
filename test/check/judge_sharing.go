package main

import (
	"regexp"
	"slices"
	"strings"
)

// salvaged is what a folder's name gains if its mail has outlived a lost disk, and the folder's own changes have not.
var salvaged = regexp.MustCompile(` \((recovered|conflict)( \d+)?\)`)

func tokenIn(sight string) string { return strings.Fields(sight)[0] }

// judgeStories holds each survey to the states that the stories have gone through.
func (r *Round) judgeStories() {
	steps, stories := map[place][]*Event{}, map[string]place{}
	for _, e := range r.of("step") {
		if story := (place{e.Account, e.Folder}); e.Outcome != refused {
			steps[story] = append(steps[story], e)
			for _, sight := range e.Sights {
				stories[tokenIn(sight)] = story
			}
		}
	}
	for _, e := range r.of("survey") {
		found := map[place][]string{}
		for _, sight := range e.Sights {
			story := stories[tokenIn(sight)]
			if r.want(story.account == e.Account, "D27", e, "%v finds %q, which is in none of this round's stories", e, sight) {
				found[story] = append(found[story], sight)
			}
		}
		r.want(e.Outcome == done || e.Start < r.rested, "D27", e, "%v could not read all folders at rest", e)
		for story, told := range steps {
			if story.account == e.Account && told[0].Start < e.End {
				r.judgeStory(told, e, found[story])
			}
		}
	}
}

// states returns what a survey may find of a story: the state after the last step that it must see, and those that it may see since.
func (r *Round) states(told []*Event, survey *Event) [][]string {
	states := [][]string{nil}
	for _, step := range told {
		if r.sees(survey, step) {
			states = [][]string{step.Sights}
		} else if r.maySee(survey, step) {
			states = append(states, step.Sights)
		}
	}
	return states
}

func (r *Round) judgeStory(told []*Event, e *Event, found []string) {
	states, atRisk := r.states(told, e), slices.ContainsFunc(told, r.atRisk)
	for i, sight := range found {
		r.want(!slices.Contains(found[:i], sight), "D27", e, "%v finds %q twice, after %v", e, sight, told)
		if atRisk {
			sight = salvaged.ReplaceAllString(sight, "")
		}
		r.want(slices.Contains(slices.Concat(states...), sight), "D27", e, "%v finds %q, which no step that it can go by gives: %v", e, sight, told)
	}
	if e.Outcome != done || !r.calm(e) {
		return
	}
	for _, sight := range states[0] {
		passing := slices.ContainsFunc(states, func(state []string) bool { return !slices.Contains(state, sight) })
		r.want(passing || slices.Contains(found, sight), "D27", e, "%v lacks %q, and has %q, after %v", e, sight, found, told)
	}
	if e.Start < r.rested {
		return
	}
	// A lost disk may undo the steps in one account and not those in the other, but it takes no message that was safe.
	for _, sight := range states[0] {
		kept := slices.ContainsFunc(found, func(f string) bool { return tokenIn(f) == tokenIn(sight) && !strings.HasSuffix(f, `\Deleted`) })
		r.want(kept, "D27", e, "%s is in no folder, or only as deleted: %q, after %v", tokenIn(sight), found, told)
	}
	exact := slices.ContainsFunc(states, func(state []string) bool { return len(state) == len(found) && without(state, found) == nil })
	r.want(exact || atRisk, "D27", e, "a story ends with %q, after %v", found, told)
}
