package ingress

// BusyReason is the cause of receipt.StatusBusy: one node's unproven claim. Its values are those of the API's enum.
type BusyReason uint8

// The reasons for receipt.StatusBusy.
const (
	NotBusy            BusyReason = iota
	BusyOverloaded                // The leader's queue is over its delay target for every payer.
	BusyPayerOverShare            // The payer has its share of that queue.
	BusyDestination               // A payee's shard accepts no credits.
	BusyNodeFull                  // The requester has its share of this node's memory or proofs.
	BusyNotExecutable             // No block could hold the transfer within the delay target (S23).
)

// String returns a constant message, because an overloaded member sends many of them.
func (r BusyReason) String() string {
	return [...]string{
		NotBusy:            "not busy",
		BusyOverloaded:     "committee is overloaded: queue is full",
		BusyPayerOverShare: "payer is over its share: queue is full",
		BusyDestination:    "payee's shard is stalled or over its credit backlog",
		BusyNodeFull:       "node has reached its limit for this client",
		BusyNotExecutable:  "leader could not execute the transfer in time",
	}[r]
}
