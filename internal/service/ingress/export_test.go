package ingress

// CountEntries returns the size of all tables that hold transfers.
func (s *Service) CountEntries() int {
	count := len(s.entries) + len(s.requests) + len(s.settlement.unsettled)
	for shard, known := range s.router.routes {
		if known.route != nil {
			count += len(known.byID) + known.unsent.GetTotalWeight()
		}
		if f := s.admitter.forwarders[shard]; f != nil {
			count += len(f.route.byID) + f.route.unsent.GetTotalWeight()
		}
	}
	return count
}

// CountGuarantees returns the weight of all guarantees.
func (s *Service) CountGuarantees() int { return s.guarantees.quota.GetReserved() }

// MaxWitnessBytes is the capacity for witnesses.
const MaxWitnessBytes = maxWitnessBytes

// MeasureWitnesses returns the size of the witnesses of all entries.
func (s *Service) MeasureWitnesses() (byteCount int) {
	for _, entries := range s.entries {
		for _, e := range entries {
			byteCount += e.transfer.Witness.GetSize()
		}
	}
	return byteCount
}
