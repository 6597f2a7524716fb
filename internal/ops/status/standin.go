package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/support/amount"
)

// standInFindings are what a side's use of its stand-ins needs an operator for.
func standInFindings(s lodging.Status) (all []Finding) {
	add := func(kind string, health Health, format string, args ...any) {
		all = append(all, Finding{Kind: kind, Health: health, Text: fmt.Sprintf(format, args...)})
	}
	for _, k := range s.Kept {
		const choice = "`twinbox admit --drop-changes %[2]s` takes its mail, and `twinbox admit --discard %[2]s` drops it"
		switch k.Why {
		case lodging.WhyLocked:
			add("stand-in-locked", Warning, "the stand-in %s has a stream that none of this side's keys opens: put the pair's earlier key back in the key file, "+
				"or run `twinbox admit --discard %s` if no disk has been lost", k.StandIn, k.Machine)
		case lodging.WhyCut:
			add("stand-in-kept", Critical, "the stand-in %s was full while machine %[2]s answered alone, so acknowledged changes may be lost: "+
				"start that machine if you can, so that it hands them over, and then run `twinbox admit --discard %[2]s`", k.StandIn, k.Machine)
		case lodging.WhyDamaged:
			add("stand-in-kept", Critical, "the stand-in %s has lost part of what machine %s had lodged, so changes may be missing: "+choice, k.StandIn, k.Machine)
		default:
			add("stand-in-kept", Critical, "the stand-in %s keeps %[3]s, with %[4]s, that machine %[2]s made alone. "+
				"If it was serving your users, `twinbox admit --keep-changes %[2]s` takes all of that. If it was a drill, "+choice,
				k.StandIn, k.Machine, amount.Count(k.Changes, "change"), amount.Count(k.Messages, "message"))
		}
	}
	const meanwhile = "Meanwhile erasures and expiry wait. So does mail that would be bounced, forwarded or discarded, for up to a day"
	if len(s.Unheard) > 0 {
		add("stand-in-unread", Warning, "it has yet to read what a lost disk may have lodged with %s. %s. If a stand-in doesn't answer, %s",
			strings.Join(s.Unheard, " and "), meanwhile, lodging.WayOut)
	} else if s.Unread != "" && len(s.Kept) == 0 {
		add("stand-in-unread", Warning, "%s. %s", s.Unread, meanwhile)
	}
	if s.Exposed && len(s.Places) > 0 {
		add("one-disk", Warning, "it has answered changes that neither the peer nor a stand-in has yet")
	}
	for _, p := range s.Places {
		switch {
		case p.Full:
			add("stand-in", Warning, "its stand-in %s is full: bring the peer back, or give the stand-in more room", p.Name)
		case p.Trouble != "":
			add("stand-in", Warning, "it is doing without its stand-in %s: %s", p.Name, p.Trouble)
		}
		if p.OldKey {
			add("stand-in-old-key", OK, "its stand-in %s may have a stream under an earlier key: keep that key until this note has gone", p.Name)
		}
	}
	return all
}

// secondCopy says where a change is, besides the data folder, when it is answered without the peer.
func (s Side) secondCopy() string {
	if s.StandIn == nil { // an earlier release
		return "none"
	}
	where := "none"
	if i := slices.IndexFunc(s.StandIn.Places, func(p lodging.PlaceStatus) bool { return p.Trouble == "" }); i >= 0 {
		p := s.StandIn.Places[i]
		where = either(p.Local, either(p.SharesDevice, "on the data's own device", "beside the witness"), "at "+p.Name)
	}
	return where + either(s.StandIn.OneDisk == 0, "", ", "+amount.Count(s.StandIn.OneDisk, "answer")+" from one disk")
}

var (
	secondCopyMetric = prometheus.NewDesc("twinbox_second_copy",
		"1 for where new mail has its second copy: peer, stand-in (a third machine), folder (beside the witness) or none.", []string{"where"}, nil)
	lodgedMetric  = prometheus.NewDesc("twinbox_lodged_answers_total", "Changes that were answered with a stand-in's copy in place of the peer's.", nil, nil)
	oneDiskMetric = prometheus.NewDesc("twinbox_one_disk_answers_total", "Changes that were answered with neither.", nil, nil)
	lodgedBytes   = prometheus.NewDesc("twinbox_stand_in_bytes", "What this side keeps with a stand-in.", []string{"stand_in"}, nil)
	standInUsable = prometheus.NewDesc("twinbox_stand_in_usable", "0 while a stand-in is away, slow, full or catching up.", []string{"stand_in"}, nil)
)

func collectStandIn(s Side, to chan<- prometheus.Metric) {
	if s.StandIn == nil {
		return
	}
	for _, where := range []string{lodging.OnPeer, lodging.OnMachine, lodging.InFolder, lodging.Nowhere} {
		to <- prometheus.MustNewConstMetric(secondCopyMetric, prometheus.GaugeValue, bit(where == s.StandIn.SecondCopy), where)
	}
	to <- prometheus.MustNewConstMetric(lodgedMetric, prometheus.CounterValue, float64(s.StandIn.Lodged))
	to <- prometheus.MustNewConstMetric(oneDiskMetric, prometheus.CounterValue, float64(s.StandIn.OneDisk))
	for _, p := range s.StandIn.Places {
		to <- prometheus.MustNewConstMetric(lodgedBytes, prometheus.GaugeValue, float64(p.Bytes), p.Name)
		to <- prometheus.MustNewConstMetric(standInUsable, prometheus.GaugeValue, bit(p.Trouble == ""), p.Name)
	}
}

// addStandIn comes after the link's fields, and the other findings.
func (s *Side) addStandIn(standIn lodging.Status) {
	if s.Linked && s.PeerKeepsUp && s.CaughtUp {
		standIn.SecondCopy = lodging.OnPeer
	}
	s.StandIn, s.Findings = &standIn, append(s.Findings, standInFindings(standIn)...)
}
