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
		segment: int(info.Snd_mss), sent: info.Data_segs_out, resent: info.Total_retrans, bytes: info.Bytes_sent, acked: info.Bytes_acked, received: info.Bytes_received,
		unacked: int(info.Unacked), timeouts: int(info.Retransmits), rate: info.Delivery_rate, early: info.Rcv_ooopack,
		roundTrip: time.Duration(info.Rtt) * time.Microsecond, deviation: time.Duration(info.Rttvar) * time.Microsecond,
		shortest: time.Duration(info.Min_rtt) * time.Microsecond,
	}
}

// retrySteadily spares a connection with little in flight the first doublings of its timeout.
func retrySteadily(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
}

// retryEachSecond does nothing before Linux 6.15.
func retryEachSecond(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, 1000)
}
