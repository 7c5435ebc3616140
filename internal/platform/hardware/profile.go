package hardware

import (
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// Mixed is the hardware profile that gives each validator one of ListClasses.
	Mixed = "mixed"
	// WAN is the network profile that delays peer traffic by ComputeRoundTrip.
	WAN = "wan"

	// MinRoundTrip is the smallest result of ComputeRoundTrip.
	MinRoundTrip = 20 * time.Millisecond
	maxRoundTrip = 200 * time.Millisecond
)

// Class is one type of machine in the profile Mixed.
type Class struct {
	Limits  Limits
	Percent int // share of the validators
}

// ListClasses returns the classes of the profile Mixed, fastest first.
func ListClasses() []Class {
	return []Class{
		{Limits{Class: "rack", CPUCores: 2, DownloadMbps: 1000, UploadMbps: 1000}, 20},
		{Limits{Class: "desktop", CPUCores: 0.5, DownloadMbps: 200, UploadMbps: 50}, 40},
		{Limits{Class: "home", CPUCores: 0.15, DownloadMbps: 50, UploadMbps: 10}, 30},
		{Limits{Class: "weak", CPUCores: 0.03, DownloadMbps: 5, UploadMbps: 1}, 10},
	}
}

// SetClass replaces the CPU and bandwidth limits by those of the class with that name.
func (l *Limits) SetClass(name string) error {
	var names []string
	for _, class := range ListClasses() {
		if found := class.Limits; found.Class == name {
			l.Class, l.CPUCores, l.DownloadMbps, l.UploadMbps = name, found.CPUCores, found.DownloadMbps, found.UploadMbps
			return nil
		}
		names = append(names, class.Limits.Class)
	}
	return fmt.Errorf("class is %q, expected one of %q", name, names)
}

// Profile names the limits of a whole network. An empty field selects no limits.
type Profile struct {
	Hardware string // Mixed
	Network  string // WAN
}

// Validate reports an unknown name.
func (p Profile) Validate() error {
	switch {
	case p.Hardware != "" && p.Hardware != Mixed:
		return fmt.Errorf("hardware profile is %q, expected %q", p.Hardware, Mixed)
	case p.Network != "" && p.Network != WAN:
		return fmt.Errorf("network profile is %q, expected %q", p.Network, WAN)
	}
	return nil
}

// AssignLimits returns the limits of each validator. Each class gets its share to within one
// validator, and seed decides which validators those are.
func (p Profile) AssignLimits(validatorCount int, seed uint64) []Limits {
	limits := make([]Limits, validatorCount)
	if p.Hardware == Mixed {
		index, percent := 0, 0
		for _, class := range ListClasses() {
			for percent += class.Percent; index < (validatorCount*percent+50)/100; index++ {
				limits[index] = class.Limits
			}
		}
		rand.New(rand.NewPCG(seed, math.MaxUint64)).Shuffle(validatorCount, func(i, j int) { limits[i], limits[j] = limits[j], limits[i] })
	}
	if p.Network == WAN {
		for index := range limits {
			limits[index].Network, limits[index].NetworkSeed = WAN, seed
		}
	}
	return limits
}

// ComputeRoundTrip returns the round trip between two validators in the profile WAN. It is linear in
// the distance between two random points of a disk, so some validators are far from most others, as
// in a real network. The mean distance is 0.453 diameters, which gives a mean of 101 ms.
func ComputeRoundTrip(seed uint64, a, b protocol.ValidatorID) time.Duration {
	distance := cmplx.Abs(computePosition(seed, a) - computePosition(seed, b))
	return MinRoundTrip + time.Duration(distance*float64(maxRoundTrip-MinRoundTrip))
}

// computePosition returns a uniform point in a disk of diameter 1.
func computePosition(seed uint64, id protocol.ValidatorID) complex128 {
	random := rand.New(rand.NewPCG(seed, uint64(id)))
	return cmplx.Rect(math.Sqrt(random.Float64())/2, 2*math.Pi*random.Float64())
}
