package sim

import "testing"

// Bug SD5.
func TestAStreamOfABirthThatWasGivenOutTwiceIsRead(t *testing.T) { playSeed(t, 8200056495) }
