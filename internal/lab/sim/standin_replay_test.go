package sim

import "testing"

// Bug SD5.
func TestAStreamOfABirthThatWasGivenOutTwiceIsRead(t *testing.T) { playSeed(t, 8200056495) }

// Bug TC1.
func TestALostDisksStreamDoesNotMakeAResumedOneOld(t *testing.T) { playSeed(t, 9100002320) }

// Bug TC3.
func TestTheStreamOfAOnceRestoredDiskIsRead(t *testing.T) { playSeed(t, 9100009698) }
