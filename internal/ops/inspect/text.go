package inspect

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"twinbox.dev/twinbox/internal/support/amount"
)

// Print writes the pair for a person. Names and subjects are quoted where they could steer a terminal.
func (p Pair) Print(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, p.Account)
	for _, s := range p.Sides {
		switch {
		case s.Error != "":
			fmt.Fprintf(table, "  side %s could not be asked: %s\n", s.Side, s.Error)
		case s.Pending > 0:
			fmt.Fprintf(table, "  side %s has %s that its peer lacks\n", s.Side, amount.Count(s.Pending, "change"))
		}
		if s.Awaited > 0 {
			fmt.Fprintf(table, "  side %s lists %s whose bodies only its peer has\n", s.Side, amount.Count(s.Awaited, "message"))
		}
	}
	p.printFolders(table)
	p.printPromotions(table)
	for _, s := range p.Sides {
		if len(s.Messages) > 0 {
			fmt.Fprintf(table, "\nUID ON %s\tRECEIVED (UTC)\tBYTES\tFLAGS\tSUBJECT\n", s.Side)
		}
		for _, m := range s.Messages {
			fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%s\n", m.UID, m.Date.Format(time.DateTime), m.Size, tame(strings.Join(m.Flags, " ")), tame(m.Subject))
		}
	}
}

func (p Pair) printFolders(table io.Writer) {
	byName := map[string][2]Folder{}
	for i, s := range p.Sides {
		for _, f := range s.Folders {
			both := byName[f.Name]
			both[i] = f
			byName[f.Name] = both
		}
	}
	fmt.Fprintln(table, "\nFOLDER\tSIDE\tMESSAGES\tUIDVALIDITY\tUIDNEXT\tMODSEQ\t")
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		row := func(side string, f Folder) {
			var notes []string
			if f.ServedAlone {
				notes = append(notes, "served alone")
			}
			if f.Unnumbered > 0 {
				notes = append(notes, fmt.Sprint(f.Unnumbered, " more not numbered yet"))
			}
			fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%d\t%s\n", tame(name), side, f.Messages, f.Validity, f.Next, f.ModSeq, strings.Join(notes, "; "))
		}
		both := byName[name]
		if both[0] == both[1] && both[0].Unnumbered == 0 { // as many without a UID need not be the same ones
			row("both", both[0])
		} else {
			for i, f := range both {
				if f.Name != "" {
					row(p.Sides[i].Side, f)
				}
			}
		}
	}
}

func (p Pair) printPromotions(table io.Writer) {
	// Both sides remember most promotions.
	all := slices.Concat(p.Sides[0].Promotions, p.Sides[1].Promotions)
	byPlace := func(a, b Promotion) int { return cmp.Or(cmp.Compare(a.Folder, b.Folder), cmp.Compare(a.Old, b.Old)) }
	slices.SortStableFunc(all, byPlace)
	all = slices.CompactFunc(all, func(a, b Promotion) bool { return byPlace(a, b) == 0 && a.now() == b.now() })
	if len(all) == 0 {
		fmt.Fprintln(table, "\nNo promotions within the retry window.")
		return
	}
	fmt.Fprintln(table, "\nPROMOTED (UTC)\tFOLDER\tOLD UID\tNOW\tBECAUSE")
	for _, e := range all {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n", e.At.Format(time.DateTime), tame(e.Folder), e.Old, e.now(), e.Reason)
	}
	for _, s := range p.Sides {
		if s.Omitted > 0 {
			fmt.Fprintf(table, "Side %s has %s; see --limit and --folder.\n", s.Side, amount.Count(s.Omitted, "earlier one"))
		}
	}
}

func (e Promotion) now() string {
	switch {
	case e.NowIn == "":
		return "deleted"
	case e.New == 0:
		return "not numbered yet, in " + tame(e.NowIn)
	case e.NowIn != e.Folder:
		return fmt.Sprintf("UID %d in %s", e.New, tame(e.NowIn))
	}
	return fmt.Sprint("UID ", e.New)
}

func tame(s string) string {
	if strings.ContainsFunc(s, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(s)
	}
	return s
}
