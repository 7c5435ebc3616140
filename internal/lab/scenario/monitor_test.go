package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/service/api/apitest"
)

func TestRegistryIsReadWhileValidatorsDoNotAnswer(t *testing.T) {
	network := apitest.NewNetwork(t, apitest.Options{})
	remote := &cluster.Cluster{Directory: t.TempDir(), Genesis: network.Genesis}
	for index, validator := range network.Genesis.Validators {
		remote.Validators = append(remote.Validators, cluster.Validator{Index: index, APIURL: validator.APIURL, Directory: t.TempDir()})
	}
	network.StopServer(0)
	network.StopServer(1)
	r := &runner{cluster: remote, monitor: newMonitor(&injector{cluster: remote}, nil)}

	scores, err := r.fetchScores(t.Context())
	require.NoError(t, err)
	require.Len(t, scores.Validators, len(remote.Validators))
	require.Len(t, r.monitor.fetchTopology(t.Context()).rootMembers, len(network.Genesis.Validators))
}
