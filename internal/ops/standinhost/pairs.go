package standinhost

import (
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/replication/standin"
	"twinbox.dev/twinbox/internal/support/textfile"
)

// DefaultQuota is that of a pair whose line names none.
const DefaultQuota config.Size = 20 << 30

// Line returns a pair's line in the file of pairs: its name, its code and its quota.
func Line(name, pairKey string, quota config.Size) (string, error) {
	if !standin.ValidName(name) {
		return "", badName(name)
	}
	return fmt.Sprintf("%s %s %v # enrolment %s\n", name, standin.CodeOf(pairKey), quota, rand.Text()[:8]), nil
}

// enrolmentMark is in a comment, which a stand-in of 1.3.0 passes over.
var enrolmentMark = regexp.MustCompile(`^ *enrolment ([A-Z2-7]{8})\b`)

func badName(name string) error {
	return fmt.Errorf("%.70q is no name for a pair: use up to 64 letters, digits, dots, hyphens and underscores", name)
}

// A PairsFile is the path of a file with such lines. Of two lines for one name the later counts, so that to enrol a pair again is to append.
type PairsFile string

// Pairs implements Admission.
func (path PairsFile) Pairs() ([]standin.Pair, error) {
	text, err := textfile.Read(string(path))
	if err != nil {
		return nil, fmt.Errorf("reading the file of pairs, which has a line from `twinbox stand-in enrol` for each: %w", err)
	}
	return parsePairs(string(path), string(text))
}

func parsePairs(path, text string) (pairs []standin.Pair, problems error) {
	places := map[string]int{}
	for i, line := range strings.Split(text, "\n") {
		line, comment, _ := strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		p, err := parseLine(fields)
		if mark := enrolmentMark.FindStringSubmatch(comment); mark != nil {
			p.Enrolment = mark[1]
		}
		if err != nil {
			problems = errors.Join(problems, fmt.Errorf("%s, line %d: %w", path, i+1, err))
		} else if place, again := places[p.Name]; again {
			pairs[place] = p
		} else {
			places[p.Name], pairs = len(pairs), append(pairs, p)
		}
	}
	return pairs, problems
}

// parseLine quotes no field but a name, as any other may be a code.
func parseLine(fields []string) (p standin.Pair, _ error) {
	quota := DefaultQuota
	switch {
	case len(fields) < 2 || len(fields) > 3:
		return p, errors.New("it must have a name, a code and perhaps a quota, as `twinbox stand-in enrol` prints them")
	case !standin.ValidName(fields[0]):
		return p, badName(fields[0])
	case !standin.Code(fields[1]).Valid():
		return p, errors.New("the code is not one that `twinbox stand-in enrol` has printed")
	case len(fields) == 3 && quota.UnmarshalText([]byte(fields[2])) != nil:
		return p, errors.New(`the quota is no size; write it as "20GiB"`)
	}
	return standin.Pair{Name: fields[0], Code: standin.Code(fields[1]), Quota: int64(quota)}, nil
}
