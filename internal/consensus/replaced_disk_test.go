package consensus

import (
	"errors"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestReplacedDiskWithTheOnlyCopyIsKept(t *testing.T) {
	for name, test := range map[string]struct{ isEmpty, trimsLogs, restartsAgain bool }{
		"empty":           {isEmpty: true},
		"reverted":        {},
		"checkpoint":      {isEmpty: true, trimsLogs: true},
		"another restart": {isEmpty: true, restartsAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRecordingCluster(t, 3)
			if test.trimsLogs {
				c.useSmallLimits()
			}
			commitIndex := c.writeAndStop()
			backups := []string{c.copyDirectory(0), c.copyDirectory(1), c.copyDirectory(2)}
			c.startAll()
			c.writeDurably(2)
			c.stopAll()
			c.lowerCommitIndex(2, commitIndex)
			replaced := c.copyDirectory(2)
			for index, backup := range backups {
				c.restoreDirectory(index, backup)
			}
			if test.isEmpty {
				c.eraseDirectory(2)
			}
			c.acknowledged = nil
			c.startAll()
			c.write(0, 1)
			if test.restartsAgain {
				c.stopAll()
				c.startAll()
			}
			c.verify()
			if test.trimsLogs {
				c.stopUntilTrimmed(2)
			} else {
				c.stop(2)
			}
			c.restoreDirectory(2, replaced)
			expected := c.readLastEntry(2)
			for range 2 {
				c.start(2)
				if err := c.waitForFailure(2); !errors.Is(err, errReplacedDisk) || !NeedsOperator(err) {
					t.Fatalf("the node stopped with %v, expected errReplacedDisk", err)
				}
				if actual := c.readLastEntry(2); actual != expected {
					t.Fatalf("the log ends at %+v, expected %+v", actual, expected)
				}
			}
			c.eraseDirectory(2)
			c.start(2)
			c.verify()
		})
	}
}

// readLastEntry returns the end of a stopped node's log.
func (c *testCluster) readLastEntry(index int) entryID {
	store, _, err := OpenDiskCopy(c.nodes[index].directory, c.t.TempDir()+"/copy")
	testsupport.RequireNoError(c.t, err)
	defer store.Close()
	stored, err := loadStoredState(store)
	testsupport.RequireNoError(c.t, err)
	return getEntryID(stored.entries[len(stored.entries)-1])
}

func TestReplacedDiskThatLacksNothingCatchesUp(t *testing.T) {
	c := newRecordingCluster(t, 3)
	c.writeAndStop()
	replaced := c.copyDirectory(2)
	c.startAll()
	c.write(0, 1)
	c.stopAll()
	c.eraseDirectory(2)
	c.startAll()
	c.verify()
	c.stop(2)
	c.restoreDirectory(2, replaced)
	c.start(2)
	c.verify()
}

func TestOnlyAnUnpolledDiskIsReplaced(t *testing.T) {
	last := entryID{Term: 2, Index: 9}
	polled := diskTable{{StartTime: 5, Last: entryID{Term: 2, Index: 7}}}
	for name, test := range map[string]struct {
		own        report
		isReplaced bool
	}{
		"another disk":              {report{Last: last}, true},
		"joined since":              {report{Last: last, Disks: polled}, false},
		"crashed before its join":   {report{Last: polled[0].Last}, false},
		"empty, like its successor": {report{}, false},
	} {
		if actual := polled.isReplaced(1, test.own); actual != test.isReplaced {
			t.Errorf("%s: isReplaced is %t, expected %t", name, actual, test.isReplaced)
		}
	}
}

func TestOnlyARestartSkipsAnEntry(t *testing.T) {
	end := entryID{Term: 2, Index: 9}
	for name, test := range map[string]struct {
		previous, next entryID
		isSkipped      bool
	}{
		"restart before the end":    {entryID{2, 7}, entryID{1000, 8}, true},
		"restart at the end":        {entryID{2, 9}, entryID{1000, 10}, false},
		"election":                  {entryID{2, 7}, entryID{3, 8}, false},
		"restart after an election": {entryID{3, 8}, entryID{1000, 9}, false},
	} {
		if actual := isSkippedByRestart(end, test.previous, test.next); actual != test.isSkipped {
			t.Errorf("%s: isSkippedByRestart is %t, expected %t", name, actual, test.isSkipped)
		}
	}
}
