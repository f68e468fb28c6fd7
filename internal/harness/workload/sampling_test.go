package workload

import (
	"bytes"
	"compress/flate"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/kv"
)

func TestZipfSamplerMatchesItsWeights(t *testing.T) {
	const sampleCount = 200_000
	for _, count := range []int{1, 2, 50} {
		for _, exponent := range []float64{0, 0.6, 1, 1 + 1e-12, 2.5, 1e9} {
			sampler, random := newZipfSampler(uint64(count), exponent), newRandom(1)
			observed := make([]float64, count)
			totalWeight := 0.0
			for i := range count {
				totalWeight += math.Pow(float64(i+1), -exponent)
			}
			for range sampleCount {
				observed[sampler.sample(random)]++
			}
			for i := range count {
				expected := sampleCount * math.Pow(float64(i+1), -exponent) / totalWeight
				if math.Abs(observed[i]-expected) > 5*math.Sqrt(expected) {
					t.Errorf("count %d, exponent %v: index %d was drawn %v times, expected %.0f", count, exponent, i,
						observed[i], expected)
				}
			}
		}
	}
}

func TestVerifyValueDetectsEveryChange(t *testing.T) {
	const id history.OperationID = 12345
	key := history.NewKey(1, 7)
	for length := minValueBytes; length < 40; length++ {
		value := make([]byte, length)
		fillValue(value, id, key)
		if actual := verifyValue(value, key); actual != id {
			t.Fatalf("length %d: ID = %d, expected %d", length, actual, id)
		}
		for offset := range value {
			damaged := bytes.Clone(value)
			damaged[offset] ^= 1
			if verifyValue(damaged, key) == id {
				t.Errorf("length %d: a change at offset %d was not detected", length, offset)
			}
		}
		if length >= 16 &&
			(verifyValue(value[:length-1], key) == id || verifyValue(value, history.NewKey(1, 8)) == id) {
			t.Errorf("length %d: a truncated value, or that of another key, was accepted", length)
		}
	}
}

func TestValuesAreIncompressible(t *testing.T) {
	values := make([]byte, 1<<16)
	for i := 0; i < len(values); i += 16 {
		fillValue(values[i:i+16], history.OperationID(i/16+1), history.NewKey(0, 0))
	}
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	if _, err := writer.Write(values); err != nil || writer.Close() != nil || compressed.Len() < len(values) {
		t.Errorf("%d bytes compressed to %d: %v", len(values), compressed.Len(), err)
	}
}

func TestSampleBatchSelectsConsecutiveKeysOfOnePrefix(t *testing.T) {
	keys, random := newKeyspace(0,
		&scenario.Keyspace{KeyCount: 23, PrefixCount: 5, ValueBytes: map[scenario.Count]float64{8: 1}}), newRandom(1)
	for range 1000 {
		batchSize := 1 + random.IntN(7)
		batch := keys.sampleBatch(batchSize, random)
		var expected []history.Key
		for index := batch[0].GetIndex(); len(expected) < batchSize &&
			!slices.Contains(expected, history.NewKey(0, index)); {
			expected = append(expected, history.NewKey(0, index))
			index += 5
			if index >= 23 {
				index %= 5
			}
		}
		if !slices.Equal(batch, expected) || batch[0].GetIndex() >= 23 {
			t.Fatalf("batch of %d = %v, expected %v", batchSize, batch, expected)
		}
		if index := keys.sampleLeaseKey(0, random).GetIndex(); index < 23 {
			t.Fatalf("lease key %d is a preloaded key", index)
		}
	}
}

func countPuts(op *kv.Op) int {
	if op.Txn == nil {
		return 1
	}
	count := 0
	for i := range op.Txn.Then {
		count += countPuts(&op.Txn.Then[i])
	}
	return count
}

func TestBuildWriteStaysWithinTheRequestLimits(t *testing.T) {
	shapes := history.Keyspaces{{Name: "state", PrefixCount: 1}}
	for _, keyCount := range []int{1, 128, 129, 1764, 1765, 5000, 20_000} {
		for _, size := range []int{minValueBytes, kv.MaxRequestBytes} {
			call := history.Invocation{Type: history.Put}
			for index := range keyCount {
				call.Keys = append(call.Keys, history.NewKey(0, uint64(index)))
			}
			request := buildWrite(shapes, 1, &call, slices.Repeat([]int{size}, keyCount))
			if err := request.Validate(); err != nil || countPuts(&request.Op) != keyCount {
				t.Errorf("%d keys of %d bytes: request has %d puts: %v", keyCount, size, countPuts(&request.Op), err)
			}
			if size == kv.MaxRequestBytes && request.GetSize() < size*95/100 {
				t.Errorf("%d keys: the request was shrunk to %d bytes", keyCount, request.GetSize())
			}
		}
	}
}

func BenchmarkZipfSample(b *testing.B) {
	sampler, random := newZipfSampler(1_900_000, 0.6), newRandom(1)
	for b.Loop() {
		sampler.sample(random)
	}
}

func BenchmarkValue(b *testing.B) {
	for _, size := range []int{128, 65536} {
		value := make([]byte, size)
		b.Run(fmt.Sprintf("fill/%d", size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				fillValue(value, 1, 2)
			}
		})
		b.Run(fmt.Sprintf("verify/%d", size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				verifyValue(value, 2)
			}
		})
	}
}
