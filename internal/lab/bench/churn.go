package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// The run, in days from zero. Side b is down from outageFrom until outageUntil.
const (
	churnDays               = 90
	keptDays                = 3 // until users delete a message
	retryDays               = 7
	tombstoneDays           = 30
	outageFrom, outageUntil = 45, 53 // longer than the retry window
	// Disk use is compared between two quiet periods: the days before the outage, when tombstones
	// have begun to expire, and as many at the end, when the outage's have gone too.
	plateauDays = churnDays - outageUntil - tombstoneDays - 1
)

type churn struct {
	Messages  int     `default:"720000" help:"Small messages delivered in 90 days, each deleted three days later. A pair's real 90 days have 9900000."`
	Mailboxes int     `default:"500" help:"Recipients."`
	Rate      float64 `default:"4000" help:"Deliveries a second, which sets the length of a day."`
	KeepDays  int     `default:"4" help:"keep_deleted, in those days. With over 35, the disk is still filling during the first quiet period."`
}

func (c *churn) accounts() int { return c.Mailboxes }

func (c *churn) run(ctx context.Context, r *rig) error {
	if r.pair == nil {
		return errNotOurs
	}
	daily := c.Messages / churnDays
	dayLength := time.Duration(float64(daily) / c.Rate * float64(time.Second))
	if !r.RivalOnly {
		config := fmt.Sprintf("retry_window = %q\nkeep_tombstones = %q\nkeep_deleted = %q\n%s",
			retryDays*dayLength, tombstoneDays*dayLength, time.Duration(c.KeepDays)*dayLength, r.Config)
		for _, s := range r.servers() {
			if err := s.Configure(config); err != nil {
				return err
			}
		}
	}
	if err := r.furnish(ctx, func(int) int { return 1 }); err != nil {
		return err
	}
	empty, err := measureDisk(r.pair.A.Data)
	if err != nil {
		return err
	}

	zipf, began := mail.NewZipf(c.Mailboxes), time.Now()
	var lastOfDay []mail.Token
	var used []diskUse
	var outage mark
	for day := range churnDays {
		dawn, side := time.Now(), usualSide
		if day == outageFrom {
			r.takeDown()
			outage = r.mark()
		} else if day == outageUntil {
			if err := r.repair(ctx); err != nil {
				return err
			}
			if err := r.checkApart(ctx, outage); err != nil {
				return err
			}
		}
		if outageFrom <= day && day < outageUntil {
			side = func(int) wire.Side { return wire.A }
		}
		recipients := make([]int, daily)
		for i := range recipients {
			recipients[i] = r.roll(zipf.Pick)
		}
		if err := r.fill(ctx, "delivering", recipients, side, tally.Small); err != nil {
			return err
		}
		if lastOfDay = append(lastOfDay, r.tally.Latest()); day >= keptDays {
			err := r.each(ctx, "deleting", c.Mailboxes, func(_ context.Context, account int) error {
				return r.deleteUpTo(side(account), account, lastOfDay[day-keptDays])
			})
			if err != nil {
				return err
			}
		}
		if err := load.Sleep(ctx, dayLength-time.Since(dawn)); err != nil {
			return err
		}
		if day == keptDays-1 { // a restart puts what was only in the log into tables
			r.sender.HangUp()
			if err := errors.Join(r.pair.A.Stop(), r.start(ctx)); err != nil {
				return err
			}
		}
		use, err := measureDisk(r.pair.A.Data)
		if err != nil {
			return err
		}
		used = append(used, diskUse{use.total - empty.total, use.metadata - empty.metadata})
		r.say("day %2d: side a takes %.1f MiB, %.1f of them metadata", day+1, float64(use.total)/mebibyte, float64(use.metadata)/mebibyte)
	}

	r.figures.add("messages", daily*churnDays)
	// Where the servers can't keep up, the days get longer and the window holds fewer of them.
	pace := dayLength.Seconds() / (time.Since(began).Seconds() / churnDays)
	r.figures.add("window_days", retryDays*pace)
	r.figures.add("tombstone_days", tombstoneDays*pace)
	r.figures.addChurn(used, daily, tombstoneDays*pace, r.deliveredBytes.Load()/churnDays)
	return r.note(r.checkApart(ctx, outage))
}

// deleteUpTo checks that an inbox holds what it should, and deletes its old mail.
func (r *rig) deleteUpTo(side wire.Side, account int, last mail.Token) error {
	want := r.tally.Entries(account)
	if len(want) == 0 || want[0].Token > last {
		return nil
	}
	r.tally.Delete(account, 0, last)
	return r.session(side, account, func(c *client.IMAP) error {
		listed, err := do(c, "SELECT INBOX", "UID FETCH 1:* "+tokenItem)
		if err != nil {
			return err
		}
		uids := uidsOf(listed)
		if len(uids) != len(want) || slices.ContainsFunc(want, func(e tally.Entry) bool { return uids[e.Token] == 0 }) {
			return fmt.Errorf("%w: its %d messages are not the %d that it should have", errWrong, len(uids), len(want))
		}
		var old []string
		for _, e := range want {
			if e.Token <= last {
				old = append(old, fmt.Sprint(uids[e.Token]))
			}
		}
		const uidsPerLine = 700 // RFC 7162, section 4, asks for lines under 8,192 bytes
		for some := range slices.Chunk(old, uidsPerLine) {
			for _, command := range expungeUIDs(strings.Join(some, ",")) {
				if _, err := do(c, command); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// addChurn reports on the disk use at the end of each day. Tables also hold
// what awaits compaction, so the figure per tombstone is an upper bound.
func (f *figures) addChurn(used []diskUse, daily int, keptFor float64, dailyBytes int64) {
	mean := func(days []diskUse) (total, metadata float64) {
		for _, use := range days {
			total += float64(use.total) / float64(len(days))
			metadata += float64(use.metadata) / float64(len(days))
		}
		return total, metadata
	}
	early, earlyMetadata := mean(used[outageFrom-plateauDays : outageFrom])
	late, lateMetadata := mean(used[churnDays-plateauDays:])
	f.add("early_disk_mib", early/mebibyte)
	f.add("outage_disk_mib", float64(used[outageUntil-1].total)/mebibyte)
	f.add("late_disk_mib", late/mebibyte)
	f.add("early_metadata_mib", earlyMetadata/mebibyte)
	f.add("outage_metadata_mib", float64(used[outageUntil-1].metadata)/mebibyte)
	f.add("late_metadata_mib", lateMetadata/mebibyte)
	// 0 is level, and 100 is as if no deleted mail had been given back between the two.
	f.add("kept_percent", 100*(late-early)/float64(dailyBytes*(churnDays-outageFrom)))

	// Until the first deletions, all metadata is for live messages.
	live := float64(used[keptDays-1].metadata)
	if live <= 0 {
		return // not Pebble
	}
	f.add("metadata_per_live_message_bytes", live/float64(keptDays*daily))
	f.add("metadata_growth_percent", 100*(lateMetadata-earlyMetadata)/earlyMetadata)
	f.add("metadata_percent_of_disk", 100*lateMetadata/late)
	f.add("metadata_per_tombstone_bytes", (lateMetadata-live)/(keptFor*float64(daily)))
}
