package workload

import (
	"math"
	"math/rand/v2"
)

// zipfSampler draws index i of [0, count) with weight 1/(i+1)^exponent, in constant
// time and memory, by Hörmann and Derflinger's rejection-inversion. Unlike
// rand.Zipf it accepts exponents up to 1.
type zipfSampler struct {
	count    uint64
	exponent float64
	// lowArea and highArea bound the integral of the weight function that is sampled.
	lowArea, highArea float64
	// acceptDistance is a distance below a rank within which every draw is accepted.
	acceptDistance float64
}

func newZipfSampler(count uint64, exponent float64) zipfSampler {
	z := zipfSampler{count: count, exponent: exponent}
	z.lowArea = z.integrateWeight(1.5) - 1
	z.highArea = z.integrateWeight(float64(count) + 0.5)
	z.acceptDistance = 2 - z.invertIntegral(z.integrateWeight(2.5)-math.Pow(2, -exponent))
	return z
}

func (z *zipfSampler) sample(random *rand.Rand) uint64 {
	if z.exponent == 0 {
		return random.Uint64N(z.count)
	}
	for {
		area := z.highArea + random.Float64()*(z.lowArea-z.highArea)
		position := z.invertIntegral(area)
		rank := min(max(math.Round(position), 1), float64(z.count))
		if rank-position <= z.acceptDistance || area >= z.integrateWeight(rank+0.5)-math.Pow(rank, -z.exponent) {
			return uint64(rank) - 1
		}
	}
}

// integrateWeight returns the integral of x^-exponent from 1 to position.
func (z *zipfSampler) integrateWeight(position float64) float64 {
	if z.exponent == 1 {
		return math.Log(position)
	}
	return math.Expm1((1-z.exponent)*math.Log(position)) / (1 - z.exponent)
}

func (z *zipfSampler) invertIntegral(area float64) float64 {
	if z.exponent == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(area*(1-z.exponent), -1)) / (1 - z.exponent))
}
