package recovery

// Omission says how much a recovery may have left out. Each includes those before it.
type Omission uint8

const (
	// NoOmission means that every record was saved, or that there has been no recovery.
	NoOmission Omission = iota
	// OmitsConfirmed means that records may be missing or out of date, but only such as the peer had confirmed. A sound peer makes up for it.
	OmitsConfirmed
	// OmitsUnconfirmed means that the outbox was damaged too, so changes that only this side had may be missing. No peer makes up for it.
	OmitsUnconfirmed
)

// Value returns it as it is stored, under meta.RecoveringKey.
func (o Omission) Value() []byte { return []byte{byte(o)} }

// OmissionOf undoes that. An earlier release left the value empty, and did not know.
func OmissionOf(value []byte) Omission {
	if len(value) == 0 {
		return OmitsConfirmed
	}
	return Omission(value[0])
}

func (o Omission) String() string {
	switch o {
	case NoOmission:
		return "nothing"
	case OmitsConfirmed:
		return "perhaps records that the peer had"
	}
	return "perhaps changes that only this side had"
}
