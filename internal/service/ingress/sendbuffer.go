package ingress

const (
	// sendBufferWindows is the size of a forwarder's unsent transfers, in the windows of its route. That many round trips
	// send them even if the windows do not grow.
	sendBufferWindows = 4
	// paymentBytes is the encoded size of a transfer with one payee.
	paymentBytes = 170
)

// checkSendBuffer returns why the route to the leader has no room for e. It carries the leader's pace back to the client
// before a signature check: a leader can refuse only what reaches it. As there, a payer's first transfer has a limit of
// its own.
func (f *forwarder) checkSendBuffer(e *entry) BusyReason {
	unsent, limit := &f.route.unsent, 0
	if unsent.GetTotalWeight() == 0 {
		return NotBusy
	}
	for _, p := range f.route.paths[:min(len(f.route.paths), f.route.width)] {
		limit += sendBufferWindows * p.window / paymentBytes
	}
	switch weight := unsent.GetWeight(requesterPayer{e.request.requester, e.transfer.GetSigner()}); {
	case weight == 0 && unsent.CountOwners() >= limit:
		return BusyOverloaded
	case weight > 0 && weight+unsent.GetTotalWeight() >= 2*limit:
		return BusyPayerOverShare
	}
	return NotBusy
}
