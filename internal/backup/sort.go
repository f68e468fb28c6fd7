package backup

import (
	"slices"
	"sync"
)

const (
	// minSplitCount is the length below which a sort is too short for another goroutine.
	minSplitCount = 1 << 12
	// pivotSampleCount elements give a median within a few percent of the true one.
	pivotSampleCount = 255
)

// sortInParallel is slices.SortFunc on up to workerCount goroutines, in place.
func sortInParallel[T any](elements []T, compare func(a, b T) int, workerCount int) {
	if workerCount < 2 || len(elements) < minSplitCount {
		slices.SortFunc(elements, compare)
		return
	}
	samples := make([]T, pivotSampleCount)
	for index := range samples {
		samples[index] = elements[index*(len(elements)/pivotSampleCount)]
	}
	slices.SortFunc(samples, compare)
	pivot, lowerCount := samples[pivotSampleCount/2], 0
	for index := range elements {
		if compare(elements[index], pivot) < 0 {
			elements[index], elements[lowerCount] = elements[lowerCount], elements[index]
			lowerCount++
		}
	}
	var lower sync.WaitGroup
	lower.Go(func() { sortInParallel(elements[:lowerCount], compare, workerCount/2) })
	sortInParallel(elements[lowerCount:], compare, workerCount-workerCount/2)
	lower.Wait()
}
