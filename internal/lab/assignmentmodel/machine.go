package assignmentmodel

import (
	"math/rand/v2"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/platform/hardware"
)

const (
	// probeCPUMilliseconds is the time in which one core computes the answer to a capacity probe.
	probeCPUMilliseconds = 2.6

	samplesPerEpoch = 8

	// measuringLeaderCount is below the count of a real window, which makes capacities noisier.
	measuringLeaderCount = 5
	// delayJitter is the largest relative increase of one measurement's processing time.
	delayJitter = 0.3

	// A machine misses a share of votes that varies by window around its own mean.
	maxUnreliableMissRate = 0.4
	reliableMissRate      = 0.02
)

// machine is the hardware of a validator, which the assignment rules never see.
type machine struct {
	processingMilliseconds float64 // To answer a probe.
	missRate               float64 // The mean share of samples without its vote.
}

// drawMachines returns the machines of the hardware profile "mixed".
func drawMachines(options Options, random *rand.Rand) (machines []machine) {
	for _, limits := range (hardware.Profile{Hardware: hardware.Mixed}).AssignLimits(options.ValidatorCount, options.Seed) {
		m := machine{probeCPUMilliseconds/limits.CPUCores + reputation.ProbeSize*8/(limits.UploadMbps*1000), reliableMissRate}
		if random.Float64() < options.UnreliableShare {
			m.missRate = maxUnreliableMissRate * random.Float64()
		}
		machines = append(machines, m)
	}
	return machines
}

// scorer generates a window of evidence about a machine, and scores it with the product's formulas.
type scorer struct {
	random       *rand.Rand
	windowEpochs int
}

func (s scorer) drawScore(m machine, registeredEpochs int) reputation.Score {
	var measurements [measuringLeaderCount]reputation.Measurement
	for index := range measurements {
		delay := m.processingMilliseconds * s.drawBetween(1, 1+delayJitter)
		measurements[index].Rate = reputation.Capacity(reputation.ProbeSize / delay)
	}
	evidence := reputation.Evidence{
		WindowEpochs: s.windowEpochs, RegisteredEpochs: min(registeredEpochs, s.windowEpochs), Measurements: measurements[:],
	}
	evidence.Samples = uint32(evidence.RegisteredEpochs * samplesPerEpoch)
	evidence.Votes = evidence.Samples - uint32(float64(evidence.Samples)*m.missRate*s.drawBetween(0.5, 1.5))
	capacity, _ := evidence.ComputeCapacity() // measuringLeaderCount leaders are enough.
	trust := reputation.ComputeTrust(s.windowEpochs-evidence.RegisteredEpochs, s.windowEpochs)
	return reputation.Score{Trust: trust, WorkShare: evidence.ComputeWorkShare(trust), Capacity: capacity}
}

func (s scorer) drawBetween(low, high float64) float64 { return low + (high-low)*s.random.Float64() }
