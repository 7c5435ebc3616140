package adversary

import (
	"net/http"
	"slices"
)

// behavior is one named deviation from the protocol.
type behavior struct {
	name string
	// install runs once for each event loop. A hook takes effect on the loop that carries its message
	// type, so the state that hooks capture needs no lock.
	install     func(*interceptor)
	wrapHandler func(*Adversary, http.Handler) http.Handler // Optional.
}

// getCatalog lists the behaviors from the network inwards: each one also applies to the messages
// that the later ones send.
func getCatalog() []behavior {
	return []behavior{
		{name: "silent", install: dropAllMessages, wrapHandler: newSilentHandler},
		{name: "mutate-messages", install: mutateMessages}, // The other hooks need well-formed messages.
		{name: "flood", install: floodLeaders},
		{name: "flood-requests", install: floodWithRequests},
		{name: "oversized", install: sendOversizedMessages},
		{name: "slow-leader", install: delayProposals},
		{name: "slow-root-leader", install: delayRootLeadership},
		{name: "isolate-root-leaders", install: isolateRootSuccessors},
		{name: "false-omissions", install: reportFalseOmissions},
		{name: "never-propose", install: withholdRootProposals},
		{name: "withhold-proposals", install: withholdShardProposals},
		{name: "withhold-certificates", install: withholdCertificates},
		{name: "withhold-credits", install: withholdCredits},
		{name: "withhold-votes", install: withholdVotes},
		{name: "withhold-blocks", install: withholdBlocks},
		{name: "forge-balances", install: forgeBalances},
		{name: "forge-signatures", install: forgeSignatures},
		{name: "forge-certificates", install: forgeCertificates},
		{name: "forge-credits", install: forgeCredits},
		{name: "push-false-credits", install: pushFalseCredits},
		{name: "stage-false-credits", install: stageFalseCredits},
		{name: "stale-root-height", install: buildOnStaleRoot},
		{name: "equivocate-shard", install: equivocateInShard},
		{name: "equivocate-root", install: equivocateInRoot},
		{name: "censor", install: censorTransfers},
		{name: "drop-forwards", install: dropForwards},
		{name: "censor-headers", install: censorSubmissions},
		{name: "resign-in-turn", install: resignInTurn},
		{name: "false-timeouts", install: sendFalseTimeouts},
		{name: "omit-votes", install: omitReportedVotes},
		{name: "false-delays", install: falsifyDelays},
		{name: "fake-capacity", install: fakeCapacity},
		{name: "false-load", install: reportFalseLoad},
		{name: "lie-to-peers", install: corruptSyncResponses},
		{name: "lie-to-clients", install: corruptQueryAnswers, wrapHandler: newLyingHandler},
	}
}

// listAvailableBehaviors adds the behaviors that the simulator does not draw.
func listAvailableBehaviors() []behavior {
	return slices.Concat(listAllRoleBehaviors(), getCatalog(), listSlotMoveBehaviors(), listBoundaryBehaviors(), []behavior{{name: StopAndCopy, install: installStopAndCopy}})
}

// ListBehaviors returns the name of every behavior that acts in a network without changes.
func ListBehaviors() []string { return listNames(getCatalog()) }

// ListChangeBehaviors returns the names of the further behaviors for networks whose slots, keys or committees change.
func ListChangeBehaviors() []string {
	return listNames(slices.Concat(listSlotMoveBehaviors(), listBoundaryBehaviors()))
}

func listNames(behaviors []behavior) (names []string) {
	for _, b := range behaviors {
		names = append(names, b.name)
	}
	return names
}
