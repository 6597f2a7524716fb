package healing

// Rotation is how far a change of a pair's key has got. Only the operator's command writes it. Keys are named by their IDs.
type Rotation struct {
	// From is the old key. Side a's host makes a new one beside it, and side b's fetches that.
	From string `json:"from"`
	// To is the new one, once both have it.
	To string `json:"to,omitempty"`
	// Dropped is how many of the sides, a first, are to give up the old one, and restart.
	Dropped int `json:"dropped,omitempty"`
}
