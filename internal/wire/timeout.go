package wire

import "time"

// timePerRecord extends a timeout for a server that is busy verifying.
const timePerRecord = 10 * time.Millisecond

// GetTimeout returns the timeout of a request that moves recordCount records.
func GetTimeout(requestTimeout time.Duration, recordCount int) time.Duration {
	return requestTimeout + time.Duration(recordCount)*timePerRecord
}
