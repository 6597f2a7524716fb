package accounts_test

import "testing"

// The database lists the address, but it gets no account until a command says whose it is.
func TestBugF14AnAddressThatWaitsForACommandIsNotTakenForADetail(t *testing.T) {
	t.Parallel()
	ann := person{id: 2, name: "ann@x", password: "a"}
	s := startSite(t, "postgres", true, "100ms", first, ann)
	ann.name, ann.alias = "first+last@x", "first+sales@x"
	s.db.put(ann)
	s.awaitStatus("has the id of an account with another name")
	s.answers(ann.name, 451)
	s.answers(ann.alias, 451)
	s.answers("first+Lists@x", 250)
}
