package admission

// GetBatchSize returns the size with which one Acquire costs as much as requestCount small requests of byteCount bytes in all.
func GetBatchSize(requestCount, byteCount int) int { return (requestCount-1)*costBytes + byteCount }
