package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/protocol"
)

// Flow is load that is added to the workload's own from From until Until. It has the workload's
// distribution, except where Payers or Payees replaces it.
type Flow struct {
	Rate   int         `toml:"rate"`
	From   Duration    `toml:"from"`
	Until  Duration    `toml:"until"` // default: the end of the load
	Payers *AccountSet `toml:"payers"`
	Payees *AccountSet `toml:"payees"`
}

// AccountSet is a run of the development accounts that Committee owns at genesis, in order of index.
type AccountSet struct {
	Committee int `toml:"committee"`
	Skip      int `toml:"skip"`
	Count     int `toml:"count"`
}

func validateFlows(s *Scenario) error {
	errs := []error{checkRange("the length of workload.flows", len(s.Workload.Flows), 0, math.MaxUint8)}
	for index := range s.Workload.Flows {
		flow, key := &s.Workload.Flows[index], fmt.Sprintf("workload.flows[%d]", index)
		flow.Until = cmp.Or(flow.Until, s.Workload.Duration)
		errs = append(errs,
			checkRange(key+".rate", flow.Rate, 1, maxRate),
			checkInterval(key, flow.From, flow.Until, &s.Workload),
			flow.Payers.validate(key+".payers", &s.Cluster),
			flow.Payees.validate(key+".payees", &s.Cluster),
		)
	}
	return errors.Join(errs...)
}

// checkInterval requires a nonempty interval within the load.
func checkInterval(key string, from, until Duration, workload *Workload) error {
	return errors.Join(
		checkRange(key+".until", until.Duration, time.Millisecond, workload.Duration.Duration),
		checkRange(key+".from", from.Duration, 0, until.Duration-time.Millisecond),
	)
}

func (a *AccountSet) validate(key string, shape *Cluster) error {
	if a == nil {
		return nil
	}
	return errors.Join(
		checkRange(key+".committee", a.Committee, 0, shape.CommitteeCount-1),
		checkRange(key+".skip", a.Skip, 0, maxAccounts),
		checkRange(key+".count", a.Count, 1, maxAccounts),
	)
}

// listAccounts returns nil for a nil set.
func (a *AccountSet) listAccounts(shape *Cluster) ([]uint32, error) {
	if a == nil {
		return nil, nil
	}
	var accounts []uint32
	slots := protocol.NewSlotTable(shape.CommitteeCount)
	for index := range shape.AccountCount {
		if slots.GetOwner(protocol.DeriveDevelopmentKey(index).Public()) != protocol.ShardID(a.Committee) {
			continue
		}
		if accounts = append(accounts, uint32(index)); len(accounts) == a.Skip+a.Count {
			return accounts[a.Skip:], nil
		}
	}
	return nil, fmt.Errorf("skip and count need %d accounts, but committee %d has %d", a.Skip+a.Count, a.Committee, len(accounts))
}

// generateSchedule returns the workload's own payments, followed by those of each flow.
func generateSchedule(s *Scenario) (schedule bench.Schedule, err error) {
	flows := append([]Flow{{Rate: s.Workload.Rate, Until: s.Workload.Duration}}, s.Workload.Flows...)
	for number, flow := range flows {
		entries, err := flow.generateEntries(s, uint8(number))
		if err != nil {
			return nil, err
		}
		if schedule = append(schedule, entries...); len(schedule) > bench.MaxEntries {
			return nil, fmt.Errorf("the flows exceed the limit of %d transfers", bench.MaxEntries)
		}
	}
	return schedule, nil
}

// generateEntries omits the payments whose payer is drawn as the payee too.
func (f *Flow) generateEntries(s *Scenario, number uint8) (bench.Schedule, error) {
	workload := bench.Workload{Name: s.Workload.Name, Rate: float64(f.Rate), Duration: f.Until.Duration - f.From.Duration, Seed: s.Seed + uint64(number)}
	generated, err := bench.GenerateSchedule(workload, s.Cluster.AccountCount)
	payers, payerErr := f.Payers.listAccounts(&s.Cluster)
	payees, payeeErr := f.Payees.listAccounts(&s.Cluster)
	entries, random := generated[:0], rand.New(rand.NewPCG(workload.Seed, 1))
	for _, entry := range generated {
		if payers != nil {
			// The least amount lets a development balance cover a million payments.
			entry.Payer, entry.Amount = payers[random.IntN(len(payers))], 1
		}
		if payees != nil {
			entry.Payee = payees[random.IntN(len(payees))]
		}
		entry.Offset, entry.Flow = entry.Offset+f.From.Duration, number
		if entry.Payer != entry.Payee {
			entries = append(entries, entry)
		}
	}
	return entries, cmp.Or(err, payerErr, payeeErr)
}
