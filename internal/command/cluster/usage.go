package cluster

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/service/metrics"
	"github.com/salvora/salvora/internal/service/node"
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
	usage := new(metrics.Usage)
	err := fetchURL(ctx, v.APIURL+metrics.UsagePath, func(body io.Reader) error {
		return json.NewDecoder(io.LimitReader(body, maxUsageBytes)).Decode(usage)
	})
	if err != nil {
		return nil, err
	}
	return usage, nil
}

func fetchURL(ctx context.Context, url string, readBody func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return readBody(response.Body)
}

// GetCPUSeconds returns the CPU time that this machine's validators have used in all their runs.
// Each validator updates its total once a second.
func (c *Cluster) GetCPUSeconds() (float64, error) {
	var total float64
	for _, index := range c.ListLocal() {
		seconds, err := node.ReadCPUSeconds(c.Validators[index].getPath(cpuTimeFileName))
		if err != nil {
			return 0, err
		}
		total += seconds
	}
	return total, nil
}
