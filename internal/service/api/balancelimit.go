package api

import (
	"context"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/internal/service/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

// maxBalanceBytes bounds the balance proofs that wait for their clients. It allows 16 KiB for each of maxCalls, but payers
// can give one proof a shard's whole inbox, of over 1 MiB.
const maxBalanceBytes = maxCalls << 14

// limitBalanceBytes replaces a balance beyond its client's share of maxBalanceBytes by query.ErrBusy.
func limitBalanceBytes() connect.UnaryInterceptorFunc {
	var mutex sync.Mutex
	quota := bounded.NewQuota(maxBalanceBytes)
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if err != nil {
				return nil, err
			}
			balance, _ := response.Any().(*salvorav1.GetBalanceResponse)
			if len(balance.GetProof()) == 0 {
				return response, nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			reservation, err := quota.Reserve(len(balance.GetProof()), nil, connlimit.GetClientPath(request.Peer().Addr)...)
			if err != nil {
				return nil, convertError(fmt.Errorf("%w: too many bytes of balance proofs are unread: %w", query.ErrBusy, err))
			}
			context.AfterFunc(ctx, func() {
				mutex.Lock()
				defer mutex.Unlock()
				reservation.Release()
			})
			return response, nil
		}
	}
}
