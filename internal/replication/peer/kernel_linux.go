package peer

import (
	"time"

	"golang.org/x/sys/unix"
)

func kernelStateOf(fd uintptr) kernelState {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return kernelState{}
	}
	return kernelState{
		segment: int(info.Snd_mss), sent: info.Data_segs_out, resent: info.Total_retrans, acked: info.Bytes_acked,
		unacked: int(info.Unacked), timeouts: int(info.Retransmits),
		roundTrip: time.Duration(info.Rtt) * time.Microsecond, shortest: time.Duration(info.Min_rtt) * time.Microsecond,
	}
}
