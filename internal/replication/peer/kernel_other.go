//go:build !linux

package peer

func kernelStateOf(uintptr) kernelState { return kernelState{} }

func retrySteadily(uintptr) {}

func retryEachSecond(uintptr) {}
