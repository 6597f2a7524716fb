package config

// UIDs is the [uids] table.
type UIDs struct {
	// LeastAllowance is how many UIDs a quiet folder may use with no word from the peer or the registrar. A loss leaves a gap of twice that.
	// 0 goes by whether the pair has a registrar. Raise it if a folder may get a burst of mail while the sides are apart, and no client minds
	// the gap. See journal/the-registrar.md.
	LeastAllowance int64 `toml:"least_allowance"`
}

func (k *checker) uids(u UIDs) {
	k.want(u.LeastAllowance == 0 || u.LeastAllowance >= 1<<15 && u.LeastAllowance <= 1<<23, "uids.least_allowance", "must be from 32768 to 8388608")
}
