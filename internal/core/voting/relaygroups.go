package voting

import "github.com/salvora/salvora/protocol"

// RelaysPerGroup is the number of root members that can each pass a fragment of a proposal to one group of members.
const RelaysPerGroup = 12

// GetRelayCount returns the number of relays for a root of seatCount members. A leader uses about
// half of them for a proposal, and so uploads as many fragments as each of those.
func GetRelayCount(seatCount int) int {
	groupCount := 1
	for RelaysPerGroup*(groupCount+1)*(groupCount+1) <= 2*seatCount {
		groupCount++
	}
	return min(groupCount*RelaysPerGroup, seatCount)
}

// RelayGroups holds the relays of each group. The groups are the same for all leaders of an epoch, so a
// block never waits for a connection.
type RelayGroups [][]protocol.ValidatorID

// NewRelayGroups assigns relays to the groups.
func NewRelayGroups(relays []protocol.ValidatorID) RelayGroups {
	groups := make(RelayGroups, max(len(relays)/RelaysPerGroup, 1))
	for index, relay := range relays {
		groups[index%len(groups)] = append(groups[index%len(groups)], relay)
	}
	return groups
}

// GetIndex returns the group of the validator id.
func (g RelayGroups) GetIndex(id protocol.ValidatorID) int { return int(id) % len(g) }

// GetRelays returns the relays that serve the validator id.
func (g RelayGroups) GetRelays(id protocol.ValidatorID) []protocol.ValidatorID {
	return g[g.GetIndex(id)]
}
