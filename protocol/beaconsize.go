package protocol

// maxDefaultBeaconSize is the number of holders that meets MaxEpochRisk in a network of any size.
const maxDefaultBeaconSize = 100

// GetBeaconSize returns the holders of a new beacon key while validatorCount validators are seated. They grow with a
// production network, because a few holders are safe only while all attackers together are below their threshold.
func (p Parameters) GetBeaconSize(validatorCount int) int {
	size := p.BeaconSize
	switch {
	case p.Development:
	case p.CommitteeSize > 0:
		size = max(size, getDefaultBeaconSize(validatorCount, 1))
	default:
		size = max(size, getDefaultBeaconSize(validatorCount, p.ShardCount))
	}
	return min(size, p.GetRootSize(validatorCount))
}

func getDefaultBeaconSize(validatorCount, shardCount int) int {
	return min(max(validatorCount/max(shardCount, 1), 1), maxDefaultBeaconSize)
}
