package cluster

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/metrics"
)

const maxUsageBytes = 4096

// QueryUsage returns the usage of each validator, on any machine. It is nil for one that does not answer.
func (c *Cluster) QueryUsage(ctx context.Context) []*metrics.Usage {
	usages := make([]*metrics.Usage, len(c.Validators))
	var requests errgroup.Group
	requests.SetLimit(maxParallelRequests)
	for index := range usages {
		requests.Go(func() (err error) {
			usages[index], err = c.Validators[index].requestUsage(ctx)
			return err
		})
	}
	_ = requests.Wait() // A failure leaves its element nil.
	return usages
}

func (v *Validator) requestUsage(ctx context.Context) (*metrics.Usage, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, v.APIURL+metrics.UsagePath, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	usage := new(metrics.Usage)
	if err := json.NewDecoder(io.LimitReader(response.Body, maxUsageBytes)).Decode(usage); err != nil {
		return nil, err
	}
	return usage, nil
}
